# What `cmake --install` puts in place. No file records the prefix, so it can be
# chosen then, and the tree can be moved afterwards.
include(CMakePackageConfigHelpers)

install(TARGETS stile_shared EXPORT stile-targets INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/ TYPE INCLUDE FILES_MATCHING PATTERN *.hpp PATTERN *.h)
if(TARGET stile_command)
  install(TARGETS stile_command)
endif()

set(cmake_directory ${CMAKE_INSTALL_LIBDIR}/cmake/stile)
install(EXPORT stile-targets NAMESPACE stile:: DESTINATION ${cmake_directory})
write_basic_package_version_file(stile-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES stile-config.cmake ${CMAKE_CURRENT_BINARY_DIR}/stile-config-version.cmake
  DESTINATION ${cmake_directory})

file(RELATIVE_PATH libdir_to_includedir ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(stile.pc.in stile.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/stile.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md
  ${PROJECT_SOURCE_DIR}/CONTRIBUTING.md TYPE DOC)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/journal TYPE DOC)
install(CODE "set(SOURCE [[${PROJECT_SOURCE_DIR}]])\nset(DOCDIR [[${CMAKE_INSTALL_DOCDIR}]])")
install(SCRIPT documents.cmake)
install(FILES prometheus/alerts.yml DESTINATION ${CMAKE_INSTALL_DOCDIR}/packaging/prometheus)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/examples TYPE DOC
  FILES_MATCHING PATTERN *.c PATTERN *.cpp PATTERN *.py PATTERN __pycache__ EXCLUDE)

if(PROJECT_IS_TOP_LEVEL AND TARGET stile_command)
  add_subdirectory(debian)
endif()
