#include "daemon/lookups.h"

#include <utility>

namespace tenure {

Task<> Lookups::serve() {
  constexpr Duration kRest = 100ms;
  for (;;) {
    co_await added_.until([this] { return !waiting_.empty(); });
    const auto asked = std::exchange(waiting_, {});
    std::vector<std::string> names;
    names.reserve(asked.size());
    for (const auto& [name, callbacks] : asked) names.push_back(name);
    const ClusterStatus status = co_await await_callback<ClusterStatus>(
        scheduler_, [&](auto done) { node_.status(names, done); });
    for (size_t i = 0; i < names.size(); ++i) {
      for (const Done& done : asked.at(names[i]))
        done(status.problem.empty() ? std::optional(status.leases.at(i)) : std::nullopt);
    }
    co_await scheduler_.sleep(kRest);
  }
}

}  // namespace tenure
