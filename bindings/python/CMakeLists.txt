# Leaves the package in python/stile of the build folder, for PYTHONPATH or for a wheel.

# Of the sanitizer builds, only ASan's tests it.
if(STILE_SANITIZE AND NOT (STILE_BUILD_TESTS AND STILE_SANITIZE MATCHES "^address"))
  return()
endif()

# The system's interpreter is the one that sees the system's NumPy. pip names its own.
if(NOT DEFINED Python_EXECUTABLE AND EXISTS /usr/bin/python3)
  set(Python_EXECUTABLE /usr/bin/python3)
endif()
find_package(Python 3.11 ${REQUIRED_BY_TESTS} COMPONENTS Interpreter Development.Module)
if(Python_FOUND)
  find_package(pybind11 2.10 CONFIG ${REQUIRED_BY_TESTS})
endif()
if(NOT pybind11_FOUND)
  message(WARNING "Leaving out the Python package, which needs python3-dev and pybind11-dev")
  return()
endif()

set(package ${PROJECT_BINARY_DIR}/python/stile)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS core/*.cpp)
Python_add_library(stile_python MODULE WITH_SOABI ${sources})
set_target_properties(stile_python PROPERTIES
  OUTPUT_NAME _core LIBRARY_OUTPUT_DIRECTORY ${package} CXX_VISIBILITY_PRESET hidden)
target_include_directories(stile_python PRIVATE core)
target_compile_definitions(stile_python PRIVATE STILE_VERSION="${PROJECT_VERSION}")
target_link_libraries(stile_python PRIVATE stile::stile fmt::fmt pybind11::headers)
target_link_libraries(stile_python PRIVATE stile_mooncake stile_nixl)
target_link_options(stile_python PRIVATE LINKER:--exclude-libs,ALL,--as-needed)

file(GLOB_RECURSE modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/stile
  stile/*.py stile/*.pyi stile/py.typed stile/METADATA stile/entry_points.txt stile/top_level.txt)
foreach(module IN LISTS modules)
  add_custom_command(OUTPUT ${package}/${module} DEPENDS stile/${module}
    COMMAND ${CMAKE_COMMAND} -E copy ${CMAKE_CURRENT_SOURCE_DIR}/stile/${module} ${package}/${module})
  target_sources(stile_python PRIVATE ${package}/${module})
endforeach()

if(STILE_BUILD_TESTS)
  # For tests/exhaustion_test.py and the Python history.
  add_library(stile-shortage MODULE tests/shortage.cpp)
  set_target_properties(stile-shortage PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
  add_dependencies(stile_python stile-shortage)

  file(GLOB tests CONFIGURE_DEPENDS tests/*_test.py)
  set(interpreter ${Python_EXECUTABLE})
  set(environment PYTHONPATH=${PROJECT_BINARY_DIR}/python PYTHONDONTWRITEBYTECODE=1)
  list(APPEND environment STILE_STAND_IN_CUDA=$<TARGET_FILE:stand_in_cuda_13>)
  if(STILE_SANITIZE)
    find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module Development.Embed)
    add_executable(stile-python tests/interpreter.cpp)
    target_link_libraries(stile-python PRIVATE Python::Python)
    set_target_properties(stile-python PROPERTIES ENABLE_EXPORTS ON)
    set(interpreter stile-python)
    # ASan sees only what comes from malloc, and the interpreter does not free it all at exit.
    list(APPEND environment PYTHONMALLOC=malloc LSAN_OPTIONS=detect_leaks=0)
    # Its allocator can be left locked in the child of a fork among threads.
    set(selection -k "not test_a_fork")
    # These would compile the package again, or starve or time the sanitizer.
    list(FILTER tests EXCLUDE REGEX "(package|exhaustion|timed)_test.py$")
  endif()
  # These files run a second time, with movers (tests/conftest.py).
  string(JOIN | with_movers transfers inbox grants buffers manual cuda nixl.* mooncake.* node notifications
    lifetime exit_in_line confirmed_work unfinished_work exhaustion maintenance flush releases waiting
    borrowing page_faults stopped_receiver_timed)
  foreach(test IN LISTS tests)
    cmake_path(GET test STEM name)
    string(REGEX REPLACE _test$ "" name python.${name})
    # The longest files mostly wait for leases and deadlines, so each runs as shards side by side.
    set(shards 1/1)
    if(name MATCHES "\\.(mooncake|mooncake.*_timed|stopped_receiver_timed)$")
      set(shards 1/4 2/4 3/4 4/4)
    endif()
    set(choices 0)
    if(name MATCHES "\\.(${with_movers})$" AND NOT STILE_SANITIZE)
      list(APPEND choices 1)
    endif()
    foreach(movers IN LISTS choices)
      if(movers)
        string(APPEND name .movers)
      endif()
      foreach(shard IN LISTS shards)
        string(REPLACE .1/1 "" entry ${name}.${shard})
        add_test(NAME ${entry}
          COMMAND ${interpreter} -m pytest -q -rfEsx -p no:cacheprovider ${selection} ${test})
        set_tests_properties(${entry} PROPERTIES
          TIMEOUT 1200 ENVIRONMENT "${environment};STILE_TEST_SHARD=${shard};STILE_MOVERS=${movers}")
        if(test MATCHES "_timed_test.py$")
          set_tests_properties(${entry} PROPERTIES LABELS timed PROCESSORS 2)
        endif()
      endforeach()
    endforeach()
  endforeach()
endif()
