#pragma once

#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "tenure/types.h"

namespace tenure {

// The daemon refuses a status that lists a name twice, so the client repeats the answer itself.
class DistinctNames {
 public:
  explicit DistinctNames(std::vector<std::string> asked) {
    std::unordered_map<std::string, size_t> seen;
    for (std::string& name : asked) {
      const auto [found, is_new] = seen.emplace(name, names_.size());
      if (is_new) names_.push_back(std::move(name));
      places_.push_back(found->second);
    }
  }

  const std::vector<std::string>& names() const { return names_; }

  // Takes the status of names(), and gives that of the names that were asked for.
  Status spread(Status status) const {
    if (places_.size() == names_.size() || status.leases.size() != names_.size()) return status;
    const std::vector<Status::Lease> distinct = std::exchange(status.leases, {});
    for (const size_t place : places_) status.leases.push_back(distinct[place]);
    return status;
  }

 private:
  std::vector<std::string> names_;
  std::vector<size_t> places_;
};

}  // namespace tenure
