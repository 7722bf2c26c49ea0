#pragma once

#include <fmt/core.h>

#include "tenure/types.h"
#include "wire/messages.h"

namespace tenure {

template <typename... Args>
tl::unexpected<Error> fail(ErrorCode code, fmt::format_string<Args...> format, Args&&... args) {
  return tl::make_unexpected(Error{code, fmt::format(format, std::forward<Args>(args)...)});
}

inline Expected<> check_count(size_t leases, size_t least = 1) {
  if (leases >= least && leases <= wire::kMaxLeasesPerCall) return {};
  return fail(ErrorCode::kRefused, "a call takes {} to {} leases, not {}", least,
              wire::kMaxLeasesPerCall, leases);
}

}  // namespace tenure
