"""The history check of `import stile` and of the Mooncake engine. run_python.py runs it."""
