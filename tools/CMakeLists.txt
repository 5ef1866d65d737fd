# The stile command. It sees the public headers and nothing else of the library.
add_executable(stile_command main.cpp address_forms.cpp agent.cpp agent_log.cpp agent_settings.cpp
  announce_file.cpp default_files.cpp doctor.cpp etcd_settings.cpp show.cpp status.cpp ping.cpp terminal.cpp top.cpp
  top_frame.cpp top_sample.cpp link_probe.cpp link_verdict.cpp peer_version.cpp slow_transfers.cpp
  tcp_counts.cpp qualify.cpp trial_memory.cpp)
set_target_properties(stile_command PROPERTIES OUTPUT_NAME stile)
target_compile_definitions(stile_command PRIVATE STILE_VERSION="${PROJECT_VERSION}")
target_link_libraries(stile_command PRIVATE stile::stile CLI11::CLI11 fmt::fmt
  nlohmann_json::nlohmann_json spdlog::spdlog tomlplusplus::tomlplusplus ${CMAKE_DL_LIBS})
