# Somebody else's project. It sets no standard: Stile's package must bring C++20.
cmake_minimum_required(VERSION 3.25)
project(consumer LANGUAGES ${LANGUAGE})

find_package(stile ${WANTED_VERSION} REQUIRED)
add_executable(handoff ${SOURCE})
target_link_libraries(handoff PRIVATE stile::stile)
