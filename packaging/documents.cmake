# Runs once the documents in SOURCE have been installed into DOCDIR. The code is not installed, so a
# link to it becomes its path.
cmake_path(ABSOLUTE_PATH CMAKE_INSTALL_PREFIX NORMALIZE OUTPUT_VARIABLE prefix)
cmake_path(ABSOLUTE_PATH DOCDIR BASE_DIRECTORY "${prefix}/")
set(code "bench|bindings|fuzz|include|sim|src|tests|tools")
file(GLOB_RECURSE documents RELATIVE "${SOURCE}" "${SOURCE}/docs/*.md" "${SOURCE}/journal/*.md")
foreach(document README.md ${documents})
  file(READ "${SOURCE}/${document}" text)
  string(REGEX REPLACE "\\[([^][]*)\\]\\((\\.\\./)*((${code})(/[^)#]*)?)(#[^)]*)?\\)"
    "\\1 (`\\3` in the source)" text "${text}")
  file(WRITE "$ENV{DESTDIR}${DOCDIR}/${document}" "${text}")
endforeach()
