#!/bin/bash
# Builds stile-bench alone. A release from before --start-on-cue is given that flag.
set -e
if ! grep -q start-on-cue bench/replay/command.cpp; then
  sed -i 's|^    signals_.enter(Phase::running);|    if (getenv("CUE")) { long ns = 0; puts("ready"); fflush(stdout); if (scanf("%ld", \&ns) != 1) abort(); signals_.start = std::chrono::steady_clock::time_point(Time(ns)); }\n&|' bench/replay/supervisor.cpp
  sed -i 's|^  add_files(command, arguments->files);|&\n  command.add_flag_callback("--start-on-cue", [] { setenv("CUE", "1", 1); });|' bench/replay/command.cpp
fi
sed -i 's/^  compile stile_shared stile_command stile-bench.*/  compile stile-bench/' dev
./dev build | tail -3
