#pragma once

#include <array>

#include "protocol/chore.h"
#include "tenure/types.h"

namespace tenure {

inline Error to_error(const Setback& setback) {
  constexpr std::array kCodes{ErrorCode::kRefused, ErrorCode::kUnavailable, ErrorCode::kBusy};
  return {kCodes[setback.kind], setback.reason};
}

}  // namespace tenure
