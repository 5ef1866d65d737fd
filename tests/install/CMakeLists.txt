# A library built with a sanitizer cannot be linked by ordinary programs, and is never shipped.
if(STILE_SANITIZE OR NOT STILE_INSTALL OR NOT TARGET stile_c)
  return()
endif()

function(stile_install_test name script)
  add_test(NAME install.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/${script}.sh ${PROJECT_BINARY_DIR})
  # Installing writes a manifest into the build, so they take turns.
  set_tests_properties(install.${name} PROPERTIES TIMEOUT 600 RESOURCE_LOCK install_manifest
    ENVIRONMENT "LIBDIR=${CMAKE_INSTALL_LIBDIR};VERSION=${PROJECT_VERSION}")
endfunction()

stile_install_test(OtherProjectsBuildAndRunAgainstAMovedInstallation installed)
stile_install_test(TheLibraryExportsThePublicApiAndNothingElse exports)
stile_install_test(ThePublicHeadersAreThoseRecordedForTheLibrarysName abi)
stile_install_test(TheLibraryAloneNeedsNoneOfTheTestsDependencies minimal)
stile_install_test(TheDebianPackageIsCompleteAndItsAgentServes package)
stile_install_test(DevBuildMakesEveryModuleOfTheBenchmark dev_build)

add_test(NAME install.AnotherProcessorIsRefused COMMAND ${CMAKE_CXX_COMPILER}
  -E -MM -MG -U__x86_64__ -U__aarch64__ ${PROJECT_SOURCE_DIR}/src/os/sequences.hpp)
set_tests_properties(install.AnotherProcessorIsRefused PROPERTIES
  PASS_REGULAR_EXPRESSION "Stile needs x86-64 or arm64")
