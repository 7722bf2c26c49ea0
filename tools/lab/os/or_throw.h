#pragma once

#include <cerrno>
#include <string>
#include <system_error>

namespace tenure::lab {

// The lab cannot go on without the files, sockets and processes that it asks for, so such a
// failure is thrown, and ends the run.
template <typename T>
T or_throw(T result, const std::string& doing) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), "cannot " + doing);
  return result;
}

}  // namespace tenure::lab
