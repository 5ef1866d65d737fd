# Imports point one way: node uses protocol, lanes and memory, which do not know each other.
# All of them use the plain value types of the public headers.

# What gets installed: every layer in one shared library, which exports the public API alone.
# Until 1.0, each minor version may change the ABI.
add_library(stile_shared SHARED)
set(exports ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(stile_shared PROPERTIES
  OUTPUT_NAME stile EXPORT_NAME stile LINK_DEPENDS ${exports} LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
# It is never unloaded, since it may have installed a signal handler.
target_link_options(stile_shared PRIVATE
  LINKER:--version-script=${exports},-Bsymbolic-functions,--as-needed,-z,nodelete)
target_include_directories(stile_shared INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(stile_shared INTERFACE tl::expected)
target_compile_features(stile_shared INTERFACE cxx_std_20)

function(stile_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${name}/*.cpp)
  add_library(stile_${name} STATIC ${sources})
  target_include_directories(stile_${name} PUBLIC ${PROJECT_SOURCE_DIR}/include ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(stile_${name} PUBLIC ${ARGN})
  target_sources(stile_shared PRIVATE $<TARGET_OBJECTS:stile_${name}>)
  target_link_libraries(stile_shared PRIVATE stile_${name})
endfunction()

stile_layer(values fmt::fmt nlohmann_json::nlohmann_json tl::expected)
stile_layer(os stile_values PkgConfig::sodium Threads::Threads ${CMAKE_DL_LIBS})
stile_layer(config stile_os tomlplusplus::tomlplusplus PkgConfig::sodium)
stile_layer(protocol stile_os)
stile_layer(lanes stile_config PkgConfig::nettle PkgConfig::xxhash Threads::Threads ${CMAKE_DL_LIBS})
target_include_directories(stile_lanes SYSTEM PUBLIC ${STILE_VERBS_INCLUDE})
if(STILE_IPSEC_MB_LIBRARY AND STILE_IPSEC_MB_INCLUDE)
  set_source_files_properties(lanes/aes_gcm.cpp PROPERTIES COMPILE_DEFINITIONS STILE_HAS_IPSEC_MB)
  target_include_directories(stile_lanes SYSTEM PRIVATE ${STILE_IPSEC_MB_INCLUDE})
  target_link_libraries(stile_lanes PRIVATE ${STILE_IPSEC_MB_LIBRARY})
elseif(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  message(WARNING "Without libipsec-mb-dev, signing and encryption are slower")
endif()
stile_layer(memory stile_os Threads::Threads ${CMAKE_DL_LIBS})
stile_layer(movers stile_os stile_lanes stile_memory)
stile_layer(node stile_protocol stile_lanes stile_memory stile_movers Boost::headers Threads::Threads)
stile_layer(handoff stile_node)
stile_layer(weights stile_node)
stile_layer(control stile_handoff)
set_source_files_properties(node/calls/version_handler.cpp
  PROPERTIES COMPILE_DEFINITIONS STILE_VERSION="${PROJECT_VERSION}")
stile_layer(registry stile_node PkgConfig::curl ${CMAKE_DL_LIBS})
stile_layer(operations stile_control stile_memory stile_node spdlog::spdlog PkgConfig::prometheus)

# What stile.nixl and the NIXL plugin share. It uses the public API, handoff/gated_transfers.hpp
# and node/drain/commitments.hpp.
file(GLOB sources CONFIGURE_DEPENDS nixl/*.cpp)
add_library(stile_nixl STATIC ${sources})
target_include_directories(stile_nixl INTERFACE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(stile_nixl PUBLIC stile_library
  PRIVATE stile_os PkgConfig::xxhash ${CMAKE_DL_LIBS})

# The engine behind stile.mooncake.
file(GLOB sources CONFIGURE_DEPENDS mooncake/*.cpp)
add_library(stile_mooncake STATIC ${sources})
target_include_directories(stile_mooncake INTERFACE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(stile_mooncake PUBLIC stile_library Boost::headers
  PRIVATE stile_registry tomlplusplus::tomlplusplus)

# What applications in this build link, statically. It shows them the public headers only.
add_library(stile_library INTERFACE)
target_include_directories(stile_library INTERFACE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(stile_library INTERFACE $<LINK_ONLY:stile_control> $<LINK_ONLY:stile_node>)
target_link_libraries(stile_library INTERFACE $<LINK_ONLY:stile_handoff> $<LINK_ONLY:stile_weights>)
target_link_libraries(stile_library INTERFACE tl::expected)
target_link_libraries(stile_library INTERFACE $<LINK_ONLY:stile_registry> $<LINK_ONLY:stile_operations>)
target_compile_features(stile_library INTERFACE cxx_std_20)
add_library(stile::stile ALIAS stile_library)
