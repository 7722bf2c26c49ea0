#include "client/share_guards.h"

#include <algorithm>

namespace tenure {

void ShareGuards::add(std::string_view name, uint64_t generation, const void* guard) {
  guards_.emplace(name, Guard{guard, generation, this_caller()});
}

std::optional<ShareGuards::Share> ShareGuards::remove(std::string_view name, const void* guard) {
  for (auto [place, end] = guards_.equal_range(name); place != end; ++place) {
    if (place->second.address == guard) return guards_.extract(place).mapped().share;
  }
  return std::nullopt;
}

size_t ShareGuards::count_held(std::string_view name, uint64_t generation) const {
  const auto [first, end] = guards_.equal_range(name);
  return std::count_if(first, end, [&](const auto& named) {
    return named.second.generation == generation && named.second.share == Share::kHeld;
  });
}

void ShareGuards::note_given_up(std::string_view name, uint64_t generation, Caller caller,
                                Share now) {
  Guard* innermost = nullptr;
  for (auto [place, end] = guards_.equal_range(name); place != end; ++place) {
    Guard& guard = place->second;
    if (guard.generation == generation && guard.caller == caller && guard.share == Share::kHeld)
      innermost = &guard;
  }
  if (innermost != nullptr) innermost->share = now;
}

void ShareGuards::note_end_of_offer(std::string_view name, Share now) {
  for (auto [place, end] = guards_.equal_range(name); place != end; ++place) {
    if (place->second.share == Share::kOffered) place->second.share = now;
  }
}

}  // namespace tenure
