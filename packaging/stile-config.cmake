# find_package(stile) gives the target stile::stile, for C++ and for C.
include(CMakeFindDependencyMacro)
find_dependency(tl-expected)  # The C++ headers return their errors in it.
include(${CMAKE_CURRENT_LIST_DIR}/stile-targets.cmake)
