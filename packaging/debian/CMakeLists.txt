# The .deb is what `cmake --install` gives, with the agent as a service and the Python
# package. Those have fixed places, so no other installation gets them.
set(only_here COMPONENT debian EXCLUDE_FROM_ALL)
install(FILES stile-agent.service DESTINATION /lib/systemd/system ${only_here})
# No conffile, which dpkg would replace if it had not been edited. postinst copies it to /etc/stile.
install(FILES agent.toml DESTINATION share/stile ${only_here})
if(TARGET stile_python)
  install(TARGETS stile_python DESTINATION lib/python3/dist-packages/stile ${only_here})
  install(DIRECTORY ${PROJECT_SOURCE_DIR}/bindings/python/stile DESTINATION lib/python3/dist-packages
    ${only_here} PATTERN __pycache__ EXCLUDE)
  set(CPACK_DEBIAN_PACKAGE_RECOMMENDS python3)
endif()
set(CPACK_INSTALL_CMAKE_PROJECTS
  ${PROJECT_BINARY_DIR} stile ALL /
  ${PROJECT_BINARY_DIR} stile debian /)

set(CPACK_GENERATOR DEB)
set(CPACK_SOURCE_GENERATOR "")
set(CPACK_VERBATIM_VARIABLES ON)
set(CPACK_STRIP_FILES ON)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS  # Whatever the umask is.
  OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_PACKAGE_CONTACT "Stile's maintainers <maintainers@stile.example>")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "\
Stile carries puts, gets and atomics into a peer's memory over several TCP
lanes, with fences that keep them in order while lanes stall, die and are
replaced. This package has the library with its C and C++ headers, the stile
command, a systemd unit for the agent, and whichever bindings were built.")

# dpkg-shlibdeps finds the libraries. It cannot know what headers and scripts need.
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, libexpected-dev")

# For packages that are built on ours. CPack's own would complain of the two plug-ins.
get_target_property(soversion stile_shared SOVERSION)
file(WRITE ${CMAKE_CURRENT_BINARY_DIR}/shlibs "libstile ${soversion} stile (>= ${PROJECT_VERSION})\n")

set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA postinst postrm prerm triggers)
list(TRANSFORM CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
list(APPEND CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_BINARY_DIR}/shlibs)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

include(CPack)
