"""Runs real nodes on a network of its own, and breaks both."""
