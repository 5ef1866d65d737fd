"""Runs ./streams each way in turn. Medians: blocks a second, and CPU microseconds a block."""
import statistics
import subprocess

WAYS = """plain plain xxh3 64 256; sum sum xxh3 64 256; sum sum crc32c 64 256; sum sum xxh3 8 256;
sum stream xxh3 64 128; sum stream xxh3 8 128; sum stream xxh3 8 256; sum copy xxh3 8 128;
sum stream crc32c 8 128; gather stream xxh3 8 128; gather stream xxh3 8 256;
gather stream crc32c 8 256; copy stream xxh3 8 64; copy stream xxh3 8 128; copy stream xxh3 8 256;
copy stream crc32c 8 256; copy copy xxh3 8 256"""
runs = {way.strip(): [] for way in WAYS.split(";")}
for _ in range(5):
    for way, figures in runs.items():
        figures.append([int(x) for x in subprocess.check_output(["./streams", *way.split()]).split()])
for way, figures in runs.items():
    rate, sender, receiver = (statistics.median(column) for column in zip(*figures))
    print(f"{way:28} {rate:6} {sender:4} + {receiver:4} = {sender + receiver}")
