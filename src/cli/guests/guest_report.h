#pragma once

// What to tell an operator of each guest. `tenure guests`, `top`, `serve`, the doctor and the
// metrics all show this.

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tenure/lost.h"
#include "tenure/types.h"

namespace tenure::cli {

struct Guest {
  // At kSilent its host has missed a renewal, so it may be down already.
  enum class State : uint8_t { kRunning, kPaused, kParked, kSilent, kStarting, kDown };
  // Whether it comes back if its host dies, or has died. At kOff somebody has chosen that it won't.
  enum class Restart : uint8_t { kYes, kMaybe, kNo, kOff };

  const LostLease* lease = nullptr;
  std::string name;
  State state = State::kRunning;
  Restart restart = Restart::kYes;
  std::string why;                  // Empty if there is nothing to explain.
  std::optional<double> down_s;     // At least.
  bool may_be_down_longer = false;  // Its host's ID has a new holder, who joined that long ago.

  bool is_down() const { return state >= State::kStarting; }
  bool is_at_risk() const {
    return !is_down() && (restart == Restart::kMaybe || restart == Restart::kNo);
  }
  bool is_a_problem() const { return state >= State::kSilent || is_at_risk(); }
  // By its own name, its lease's or its UUID.
  bool is_called(std::string_view word) const;
};
inline constexpr std::array kGuestStates{"running", "paused",   "parked",
                                         "silent",  "starting", "down"};
inline constexpr std::array kRestarts{"yes", "maybe", "no", "off"};

struct GuestReport {
  std::shared_ptr<const LostList> list;  // The guests point into it.
  std::vector<Guest> guests;             // By name.
};
// From what the wills say of each guest alone.
GuestReport report_on(std::shared_ptr<const LostList> list);
// For the whole fleet's list. It also goes by the hosts: their silence, their room and their
// labels.
GuestReport report_on(std::shared_ptr<const LostList> list, const Status& hosts,
                      uint32_t give_up_after);

// A guest passes if it has one of the names, and one of the hosts. An empty list passes all.
struct GuestFilter {
  std::vector<std::string> names;
  std::vector<std::string> hosts;  // By name or ID.
  bool only_problems = false;
};
std::vector<const Guest*> select(const GuestReport& report, const GuestFilter& filter);

}  // namespace tenure::cli
