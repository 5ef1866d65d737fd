// Python, with a sanitizer's runtime, which has to be in a program from the start.
#include <Python.h>

int main(int count, char** arguments) {
  return Py_BytesMain(count, arguments);
}
