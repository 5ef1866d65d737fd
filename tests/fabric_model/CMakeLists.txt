if(NOT TARGET stile-fi)
  return()
endif()
pkg_check_modules(libfabric REQUIRED IMPORTED_TARGET libfabric)

# The provider's own objects, over a stand-in for Stile's nodes. So no layer but the values is linked.
add_executable(fabric_model_tests model_test.cpp world.cpp stand_in.cpp $<TARGET_OBJECTS:stile-fi>)
target_include_directories(fabric_model_tests PRIVATE ${PROJECT_SOURCE_DIR}/bindings ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fabric_model_tests PRIVATE stile_config PkgConfig::libfabric GTest::gtest_main)
gtest_discover_tests(fabric_model_tests TEST_PREFIX fabric_model. DISCOVERY_MODE PRE_TEST
  DISCOVERY_TIMEOUT 60 PROPERTIES TIMEOUT 180)
