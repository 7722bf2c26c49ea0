#pragma once

#include <string>

namespace tenure {

// What goes wrong on a disk that answers.
struct Fault {
  std::string text;
  bool disables = false;  // This host cannot count the disk towards a majority.
};

}  // namespace tenure
