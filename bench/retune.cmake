# cmake -DFROM=tuning.hpp -DTO=copy.hpp -DSETTINGS=name=value,... -P retune.cmake
# Copies the protocol's tuning, with other defaults for some of its members.

file(READ ${FROM} text)
string(REPLACE "," ";" settings ${SETTINGS})
foreach(setting IN LISTS settings)
  string(REGEX MATCH "^[^=]+" name ${setting})
  if(NOT text MATCHES " ${name} = [^;]+")
    message(FATAL_ERROR "${FROM} has no ${name}")
  endif()
  string(REPLACE "${CMAKE_MATCH_0}" " ${setting}" text "${text}")
endforeach()
file(WRITE ${TO} "${text}")
