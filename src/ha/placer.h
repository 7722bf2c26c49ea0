#pragma once

#include <functional>
#include <map>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "ha/line.h"

namespace tenure::ha {

// What this host has to spare just now.
struct Means {
  uint64_t memory = 0;
  size_t starts = 0;
  std::vector<DiskSet> claims;        // The arrays of each guest that it is trying for.
  std::unordered_set<DiskSet> late;   // Those for which a try has lately taken too long.
  bool has_a_suspect = false;         // It has just started a guest on its last chance.
  std::multiset<std::string> groups;  // Of the guests that it has, or is trying for.
};

// What to do next.
struct Plan {
  std::vector<LostLease> claims;  // The most important first.
  LostQuery check;                // If it has names, ask whether those are still lost.
  std::vector<std::string> warnings;
  std::vector<LostLease> given_up;  // Each has one of those.
  // How old the view may get. It is shorter while some guest waits for it to change.
  Duration view_lasts = Duration::max();
  Time next = kNever;  // When to plan again, if nothing happens first.
};

// Decides which lost guests this host tries for, and when. It does no I/O. It need not be right to
// be safe, since a guest starts only where its lease is won.
//
// A host tries for a guest once it has waited one turn for each host ahead of it in that guest's
// Line. Only time in which it could have started the guest counts. So a busy or a full fleet does
// not end up with every host racing for every guest.
//
// After a death, the hosts of a Team each work out the same packing, which puts one of them at the
// head of each guest's line. The rest of the line is for when that host does not take it.
//
// After a power cut, and for what is left over, no host knows what room the others have. So before
// it gives room to such a guest, it keeps enough for those that come before that one, by priority
// and then by size, and whose turn here is near. That room is free again as soon as they are seen
// to have gone elsewhere.
class Placer {
 public:
  // A host leaves this long between two guests that are on their last chance.
  static constexpr Duration kProbation = 30s;

  struct Rules {
    uint32_t give_up_after = 0;
    std::function<bool(const std::string& kind)> can_start;
    std::vector<std::string> labels;  // This host's, in order.
  };

  explicit Placer(Rules rules) : rules_(std::move(rules)) {}

  // Call it before the first set_estates, if this host has just booted.
  void note_boot() { booted_ = kNever; }
  void set_view(View view, Time now);
  const View& view() const { return view_; }
  // Returns whether this host is near the head of some new line, and so needs a fresh view.
  bool set_estates(const std::vector<Estate>& estates, Time now);
  // Whether this host has booted into an outage, and has had no view since the verdicts.
  bool is_guessing() const { return is_guessing_; }
  // Makes do with a view of this host alone, and takes it that so many are booting.
  void guess_view(View own, size_t hosts);
  bool has_estates() const { return !estates_.empty(); }

  // Whether its view is from before some host failed.
  bool has_missed_a_death() const;
  // Whether some guest has ceased to be parked since its view. This host may have joined anew then.
  bool has_seen_a_mark_lapse() const { return has_seen_a_mark_lapse_; }
  // The hosts whose wills it needs to read for a packing, if one is due. Pass pack() their guests
  // and facts, if those can be had.
  std::vector<HostId> to_survey(Time now);
  // Returns a line for the log.
  std::string pack(const LostList& fleet);

  // The estates in which this host's turn may have come, or for whose guests it may have to keep
  // room, and whose guests it has yet to list.
  std::vector<HostId> to_list(Time now) const;
  // Whether any of those calls for a fresh view.
  bool must_place(Time now) const;
  // Takes the answer to a list of such estates, or to a plan's check.
  void learn(const LostQuery& query, std::vector<LostLease> lost, Time now);

  // How long such an answer has just taken. The hosts ahead are as slow, so turns grow with it.
  void note_delay(Duration delay);
  Duration turn() const;

  Plan plan(Means means, Time now);
  // Each of a plan's claims ends with this. If the guest is still lost, this host waits for its
  // turn again.
  enum class End : uint8_t { kNotWon, kFailed, kRuns };
  void note_end(const LostLease& claim, End end, Time now);

  static bool is_the_last_chance(uint32_t deaths, uint32_t give_up_after) {
    return deaths > 1 && deaths + 1 == give_up_after;
  }
  bool is_on_its_last_chance(const LostLease& guest) const {
    return is_the_last_chance(deaths_of(guest), rules_.give_up_after);
  }
  // How many of its hosts' deaths are not held against it, the last one included.
  uint32_t power_cuts_of(const LostLease& guest) const {
    return view_.lifetimes.power_cuts_of(guest);
  }

 private:
  // So many hosts at the head of a line keep room, however long a turn is. After an outage, two of
  // those places are for the guests' own host.
  static constexpr size_t kKeepers = 8;

  // Counts turns, while it runs.
  struct Patience {
    double turns = 0;
    Time since = kNever;
    Duration each{};

    void stop(Time now);
    // Returns when it will have counted that many.
    Time run(Time from, size_t place, Duration turn);
  };
  struct Watched {
    Estate estate;
    bool is_of_an_outage;
    Line line;
    Time first_found;
    Time found;  // With its present token. Each failed start changes that.
    Patience patience;
    Time listed = kLongAgo;
    bool is_previewed = false;  // It was listed before this host's turn.
    bool is_back = false;       // Its host has booted again, or is taken to.
    Time claims_open = kLongAgo;
  };
  struct Guest {
    LostLease lost;
    DiskSet arrays;
    bool has_its_labels;          // This host has.
    std::optional<double> depth;  // As in Line.
    size_t place = 0;
    Patience patience;
    Time found;
    Time paused_until;
    Time checked = kLongAgo;
    Time reported = kLongAgo;
    bool is_near = false;  // Its turn here has been near, since this host last tried for it.
  };
  struct Packing {
    struct Share {
      Generation generation;
      HostId estate;
      HostId host;
      uint64_t memory;
    };
    Time made = kLongAgo;
    std::vector<HostId> failed;  // As the view had them then.
    Team team;
    std::unordered_map<std::string, Share> shares;  // By lease.
  };
  class KeptRoom;
  enum class Obstacle : uint8_t {
    kNone,
    kParked,
    kStale,
    kKiller,
    kCordon,
    kKind,
    kLabel,
    kArray,
    kRoom
  };

  bool needs_a_packing(const Watched& watched) const;
  // The host that the packing gives it to, or 0.
  HostId packed_for(const LostLease& guest) const;
  size_t place_in_line(const Guest& guest) const;
  uint64_t room_for_shares(const Means& means, Time now, Plan& plan) const;
  size_t place_beside(const Guest& guest, const Means& means) const;
  size_t crew_size() const;
  size_t backlog_for(const Guest& guest, size_t place, const Means& means) const;
  bool may_have_failed_again(const Guest& guest) const;

  size_t place_for(const Guest& guest) const;
  void begin_anew(Time now);
  void sort_guests();
  bool is_an_outage() const;
  void draw_lines();
  Time opens_at(const Watched& watched) const;
  bool is_due(const Watched& watched, Time now) const;
  Time pause_ends(const LostLease& guest) const;
  uint32_t deaths_of(const LostLease& guest) const {
    return guest.hosts_lost - power_cuts_of(guest);
  }
  bool is_given_up(const LostLease& guest) const;
  Obstacle obstacle_to(const Guest& guest, const Means& means) const;
  std::string describe(Obstacle obstacle, const Guest& guest, const Means& means) const;
  void report(Obstacle obstacle, Guest& guest, const Means& means, Time now, Plan& plan) const;

  Rules rules_;
  View view_;
  Time viewed_ = kLongAgo;
  bool is_guessing_ = false;
  bool has_seen_a_mark_lapse_ = false;
  Duration delay_{};
  std::map<HostId, Watched> estates_;
  std::map<HostId, Watched> hidden_;  // Those that went lately, at `found`. They have no token.
  size_t lost_guests_ = 0;            // At most so many, in all the estates.
  std::vector<Guest> guests_;         // The most important first, and then by this host's place.
  Packing packing_;
  std::set<std::string> claimed_;
  std::map<std::pair<HostId, std::string>, size_t> failed_starts_;  // Here, by estate and lease.
  Time last_failed_ = kLongAgo;
  Time booted_ = kLongAgo;
  // A wave is the estates that came with no long gap between them.
  Time wave_began_ = kLongAgo;
  Time last_death_ = kLongAgo;
};

}  // namespace tenure::ha
