#pragma once

#include <chrono>
#include <list>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "wire/codec.h"

namespace tenure {

// The requests that a daemon may not have seen through, kept to be sent to its successor.
class Unanswered {
 public:
  using Time = std::chrono::microseconds;  // By lease_time().

  // How long a request that does not wait gives the daemon to come back.
  static constexpr std::chrono::seconds kPatience{2};
  // How long one that waits does, at most.
  static constexpr std::chrono::seconds kMostPatience{20};

  void add(const wire::Request& request, std::string_view encoded, Time now);
  void note(const wire::Reply& reply);

  // The highest ID that a request has had.
  wire::Id last_id() const { return last_id_; }
  // Whether leases stay held until a daemon has dealt with one of these.
  bool frees_leases() const;
  // Appends them all, in their first order, for what is left of each.
  void encode(Time now, std::string& out) const;
  // Ends one request whose time is up, while the daemon has been away since `lost`.
  std::optional<wire::Id> expire(Time lost, Time now);

 private:
  struct Open {
    std::string encoded;
    wire::Id id = 0;  // 0 if it has no answer.
    uint64_t number = 0;
    Time asked{};
    std::optional<Time> wait;  // Unset if it never gives up.
    size_t leases = 0;         // Of an Acquire.
    std::vector<uint32_t> decided;
    bool frees_leases = false;
    std::optional<std::list<Open>::iterator> cancel;
  };
  using Place = std::list<Open>::iterator;

  void close(wire::Id id);

  std::list<Open> open_;
  std::unordered_map<wire::Id, Place> by_id_;
  std::list<Place> told_;  // Those with no answer.
  uint64_t added_ = 0;
  wire::Id last_id_ = 0;
};

}  // namespace tenure
