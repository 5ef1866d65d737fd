# Fails unless DOCUMENT has a code block that is exactly the file EXAMPLE.
file(READ ${DOCUMENT} document)
file(READ ${EXAMPLE} example)
string(FIND "${document}" "```cpp\n${example}```\n" position)
if(position EQUAL -1)
  message(FATAL_ERROR "${DOCUMENT} has no exact copy of ${EXAMPLE}; paste it in again")
endif()
