#pragma once

#include "ha/packing.h"

namespace tenure::ha {

// Says which guests would stay down if some hosts died now. It draws the teams and packs the guests
// with the code that the survivors would run, from the same wills. What that leaves over is placed
// by a race, so such a guest counts as coming back only if no outcome could leave it out.
class Forecast {
 public:
  struct Casualty {
    const LostLease* guest;
    std::string why;
    bool is_certain = true;  // Otherwise it depends on a race.
  };

  // `status` has the hosts, from a host that has joined. `fleet` is a list of all guests, and must
  // outlive this.
  Forecast(const Status& status, const LostList& fleet, uint32_t give_up_after);

  // Among the guests of those hosts, and of any that has just gone silent.
  std::vector<Casualty> lose(const std::vector<HostId>& hosts) const;
  // For a guest that is lost already. Empty if some host could start it.
  std::string why_is_down(const LostLease& guest) const;
  // For a guest that a packing has left over.
  std::string why_is_left_over(const Wants& guest) const { return lack_of_hosts(guest, room_); }
  const std::map<HostId, Berth>& berths() const { return berths_; }
  // Those that have any guest.
  std::vector<HostId> hosts() const;

 private:
  class Odds;
  // The survivors' room, by ID, and with nothing for any other.
  using Room = std::vector<std::optional<uint64_t>>;

  std::string own_obstacle(const LostLease& guest) const;
  std::string lack_of_hosts(const Wants& guest, const Room& room) const;
  Odds odds_of(const Wants& guest, const Room& room, size_t guests, uint64_t memory) const;
  void judge_leftovers(std::vector<Wants> guests, const Room& room,
                       std::vector<Casualty>& casualties) const;

  const View view_;
  const uint32_t give_up_after_;
  const std::vector<View::Peer> takers_ = view_.takers();
  const std::map<HostId, Berth> berths_;
  std::vector<const Berth*> roomiest_first_;
  Room room_;
  std::map<HostId, std::vector<const LostLease*>> guests_;  // Those that are not lost, by host.
  std::vector<bool> holds_leases_;                          // By ID.
};

}  // namespace tenure::ha
