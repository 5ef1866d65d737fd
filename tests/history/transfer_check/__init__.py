"""The history check of transfers, notifications and grants."""
