#pragma once

#include <string>
#include <string_view>

#include "base/printable.h"

namespace tenure {

// A name for the middle of a sentence: it cannot close its quotes, nor pass for another name.
inline std::string in_quotes(std::string_view name) {
  std::string text = "\"";
  for (const char letter : name) {
    if (letter == '"' || letter == '\\') text += '\\';
    text += letter;
  }
  return printable(text) + '"';
}

}  // namespace tenure
