#include "ha/packing.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <unordered_map>

#include "base/labels.h"
#include "ha/wording.h"

namespace tenure::ha {
namespace {

// Which guests choose first. Within that, the largest do.
enum class Order : uint8_t { kPriority, kSize, kChoosiest };
// The last three take no notice of groups, until all the guests have chosen.
enum class Fit : uint8_t { kSpread, kBestApart, kBest, kFirstByName, kFirstById };

constexpr auto kWays = std::to_array<std::pair<Order, Fit>>({
    {Order::kPriority, Fit::kSpread},
    {Order::kChoosiest, Fit::kSpread},
    {Order::kChoosiest, Fit::kBestApart},
    {Order::kPriority, Fit::kBest},
    {Order::kPriority, Fit::kFirstByName},
    {Order::kSize, Fit::kBest},
    {Order::kSize, Fit::kFirstByName},
    {Order::kSize, Fit::kFirstById},
});

size_t group_of(const GuestFacts& guest) {
  return guest.apart.empty() ? 0 : std::hash<std::string>()(guest.apart) | 1;
}

std::vector<size_t> in_order(std::span<const Wants> guests, Order order) {
  const auto rank = [&](size_t index) {
    const Wants& guest = guests[index];
    const int32_t choosiness = (guest.labels.empty() ? 0 : 2) + (guest.group == 0 ? 0 : 1);
    const int32_t first = order == Order::kPriority ? guest.priority : choosiness;
    return std::tuple(order == Order::kSize ? 0 : first, guest.memory, guests.size() - index);
  };
  std::vector<size_t> indexes(guests.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, std::greater(), rank);
  return indexes;
}

// One way to pack. A seat is a host's place in the team.
class Attempt {
 public:
  Attempt(std::span<const Berth* const> team, std::span<const Wants> guests, Order order, Fit fit)
      : team_(team), guests_(guests), seats_(guests.size(), kNoSeat), taken_(team.size()) {
    for (const size_t guest : in_order(guests, order)) move(guest, choose(guest, fit));
    bool has_moved = false;
    while (part_neighbours()) has_moved = true;
    for (const size_t guest : in_order(guests, Order::kPriority)) {
      const Wants& wants = guests[guest];
      if (seats_[guest] == kNoSeat && has_moved) move(guest, choose(guest, Fit::kBestApart));
      if (seats_[guest] == kNoSeat) left_out_.emplace_back(wants.priority, wants.memory);
      if (seats_[guest] != kNoSeat) clashes_ += neighbours(guest, seats_[guest]);
    }
  }

  bool is_perfect() const { return left_out_.empty() && clashes_ == 0; }
  bool is_better_than(const Attempt& other) const {
    return std::tie(left_out_, clashes_) < std::tie(other.left_out_, other.clashes_);
  }
  std::vector<HostId> hosts() const {
    std::vector<HostId> hosts;
    hosts.reserve(seats_.size());
    for (const size_t seat : seats_) hosts.push_back(seat == kNoSeat ? 0 : team_[seat]->id);
    return hosts;
  }

 private:
  static constexpr size_t kNoSeat = SIZE_MAX;
  struct Taken {
    uint64_t memory = 0;
    std::vector<size_t> groups;  // One for each guest.
  };

  uint64_t free(size_t seat) const { return team_[seat]->free - taken_[seat].memory; }

  // The others of its group on that host.
  size_t neighbours(size_t guest, size_t seat) const {
    const size_t group = guests_[guest].group;
    if (group == 0) return 0;
    return std::ranges::equal_range(team_[seat]->groups, group).size() +
           std::ranges::count(taken_[seat].groups, group) - (seats_[guest] == seat ? 1 : 0);
  }

  // The lowest wins.
  std::pair<size_t, uint64_t> cost(size_t guest, size_t seat, Fit fit) const {
    const size_t share = (guests_.size() + team_.size() - 1) / team_.size();
    const size_t count = taken_[seat].groups.size();
    switch (fit) {
      case Fit::kSpread:
        return {neighbours(guest, seat), count < share ? 0 : count};
      case Fit::kBestApart:
        return {neighbours(guest, seat), free(seat)};
      case Fit::kBest:
        return {0, free(seat)};
      default:
        return {0, fit == Fit::kFirstById ? team_[seat]->id : 0};
    }
  }

  // A spread gives each host a run of the guests if it can, since their sectors are neighbours.
  size_t choose(size_t guest, Fit fit) const {
    const size_t first = fit == Fit::kSpread ? guest * team_.size() / guests_.size() : 0;
    size_t best = kNoSeat;
    std::pair<size_t, uint64_t> least(SIZE_MAX, 0);
    for (size_t step = 0; step < team_.size() && (least.first > 0 || least.second > 0); ++step) {
      const size_t seat = first + step - (first + step < team_.size() ? 0 : team_.size());
      if (free(seat) < guests_[guest].memory || !team_[seat]->suits(guests_[guest])) continue;
      if (const auto price = cost(guest, seat, fit); price < least)
        std::tie(least, best) = std::pair(price, seat);
    }
    return best;
  }

  void move(size_t guest, size_t seat) {
    const Wants& wants = guests_[guest];
    if (const size_t old = std::exchange(seats_[guest], seat); old != kNoSeat) {
      taken_[old].memory -= wants.memory;
      taken_[old].groups.erase(std::ranges::find(taken_[old].groups, wants.group));
    }
    if (seat == kNoSeat) return;
    taken_[seat].memory += wants.memory;
    taken_[seat].groups.push_back(wants.group);
  }

  // Returns whether it moved any. Each move leaves fewer pairs together, so this comes to an end.
  bool part_neighbours() {
    bool has_moved = false;
    for (size_t guest = 0; guest < guests_.size(); ++guest) {
      const size_t here = seats_[guest] == kNoSeat ? 0 : neighbours(guest, seats_[guest]);
      const size_t seat = here == 0 ? kNoSeat : choose(guest, Fit::kBestApart);
      if (seat == kNoSeat || neighbours(guest, seat) >= here) continue;
      move(guest, seat);
      has_moved = true;
    }
    return has_moved;
  }

  std::span<const Berth* const> team_;
  std::span<const Wants> guests_;
  std::vector<size_t> seats_;                           // Of each guest.
  std::vector<Taken> taken_;                            // On each seat.
  std::vector<std::pair<int32_t, uint64_t>> left_out_;  // The most important first.
  size_t clashes_ = 0;
};

}  // namespace

Wants::Wants(const LostLease& guest)
    : guest(&guest),
      priority(guest.guest.priority),
      memory(guest.guest.memory_bytes),
      is_libvirts(guest.guest.kind == kLibvirt),
      arrays(arrays_of(guest)),
      labels(labels_in(guest.guest.needs)),
      group(group_of(guest.guest)) {}

Berth Berth::of(const HostFacts& host, DiskSet lacks) {
  return {host.host_id, host.memory_bytes,     host.starts_libvirt, host.starts_commands,
          lacks,        labels_in(host.labels)};
}

bool Berth::has_labels_for(const Wants& guest) const {
  return guest.labels.empty() || std::ranges::includes(labels, guest.labels);
}

void Berth::take(const GuestFacts& guest) {
  free -= std::min(free, guest.memory_bytes);
  if (const size_t group = group_of(guest); group != 0)
    groups.insert(std::ranges::upper_bound(groups, group), group);
}

std::map<HostId, Berth> berths_of(const View& view, const LostList& fleet) {
  std::map<HostId, const HostFacts*> offers;
  for (const HostFacts& facts : fleet.hosts) offers[facts.host_id] = &facts;
  std::map<HostId, Berth> berths;
  std::unordered_map<std::string, Berth*> by_name;
  for (const View::Peer& host : view.takers()) {
    if (!offers.contains(host.id)) continue;
    berths[host.id] = Berth::of(*offers.at(host.id), host.lacks);
    by_name[host.name] = &berths[host.id];
  }
  // By name, since a host that has booted again under another ID starts its own guests first.
  for (const LostLease& guest : fleet.leases) {
    const auto found = by_name.find(guest.host_name);
    if (found == by_name.end()) continue;
    // A will does not tell a paused guest from one that was stopped, so the offer allows for its
    // memory.
    if (guest.state == GuestState::kPaused) {
      found->second->take({.apart = guest.guest.apart});
    } else if (guest.state != GuestState::kLost ||
               std::ranges::binary_search(view.maybe_failed, guest.host_id)) {
      found->second->take(guest.guest);
    }
  }
  return berths;
}

uint32_t deaths_with_its_host(const LostLease& guest) {
  const uint32_t deaths = guest.hosts_lost + (guest.state == GuestState::kLost ? 0 : 1);
  return deaths - std::min(deaths, guest.power_cuts);
}

bool is_to_be_packed(const LostLease& guest, uint32_t give_up_after) {
  return guest.defined == Defined::kReady && guest.state < GuestState::kPaused &&
         (guest.parked_at == 0 || guest.state == GuestState::kLost) &&
         deaths_with_its_host(guest) < give_up_after;
}

std::vector<const Berth*> berths_in(const Team& team, const std::map<HostId, Berth>& berths) {
  std::vector<const Berth*> found;
  for (const HostId id : team.hosts) {
    if (const auto berth = berths.find(id); berth != berths.end()) found.push_back(&berth->second);
  }
  return found;
}

std::vector<HostId> pack(std::span<const Berth* const> team, std::vector<Wants>& guests) {
  // One that fits nowhere must not move the others. Some hosts may know of it, and some not.
  const auto has_a_chance = [&](const Wants& guest) {
    return std::ranges::any_of(team, [&](const Berth* host) { return host->fits(guest); });
  };
  const std::span hopeful(guests.begin(), std::ranges::partition(guests, has_a_chance).begin());
  std::ranges::sort(hopeful, {}, [](const Wants& wants) {
    return std::tie(wants.guest->host_id, wants.guest->generation, wants.guest->name);
  });
  std::optional<Attempt> best;
  for (const auto& [order, fit] : kWays) {
    Attempt attempt(team, hopeful, order, fit);
    if (!best || attempt.is_better_than(*best)) best = std::move(attempt);
    if (best->is_perfect()) break;
  }
  std::vector<HostId> hosts = best->hosts();
  hosts.resize(guests.size());
  return hosts;
}

}  // namespace tenure::ha
