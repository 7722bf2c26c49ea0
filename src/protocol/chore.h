#pragma once

#include <string>

#include "base/result.h"

namespace tenure {

// Why an operator's command was not carried out.
struct Setback {
  enum Kind : uint8_t {
    kRefused,      // It will not work as asked.
    kUnavailable,  // A disk failed, or too few can be used.
    kBusy,         // A host or another command is in the way.
  };

  Kind kind = kRefused;
  std::string reason;
};

// The result of an operator's command, such as a repair.
template <typename T = void>
using Chore = tl::expected<T, Setback>;

inline tl::unexpected<Setback> setback(Setback::Kind kind, std::string reason) {
  return tl::make_unexpected(Setback{kind, std::move(reason)});
}

// Gives a failure its kind.
inline Chore<> as(Setback::Kind kind, Result<> result) {
  return result ? Chore<>() : setback(kind, std::move(result.error()));
}

}  // namespace tenure
