# Copies the documents that are installed from SOURCE to TO. The code is not installed, so a link to
# it becomes its path.
file(REMOVE_RECURSE ${TO})
file(COPY ${SOURCE}/README.md ${SOURCE}/docs ${SOURCE}/journal DESTINATION ${TO})

set(code "bench|bindings|fuzz|include|sim|src|tests|tools")
file(GLOB_RECURSE documents ${TO}/*.md)
foreach(document IN LISTS documents)
  file(READ ${document} text)
  string(REGEX REPLACE "\\[([^][]*)\\]\\((\\.\\./)*((${code})(/[^)#]*)?)(#[^)]*)?\\)"
    "\\1 (`\\3` in the source)" text "${text}")
  file(WRITE ${document} "${text}")
endforeach()
