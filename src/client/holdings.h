#pragma once

#include <map>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "client/lapsed_offers.h"
#include "client/picks.h"
#include "client/share_guards.h"
#include "client/write_tally.h"
#include "tenure/types.h"
#include "wire/messages.h"
#include "wire/running_mark.h"

namespace tenure {

// What a release ends. One name can stand for an offer and a grant, at once or in turn.
enum class Ends : uint8_t { kOfferFirst, kGrantFirst, kOfferOnly };

// The leases that the caller has been told of. The daemon cannot tell these from grants that are
// still on their way, so the library checks releases and offers itself.
class Holdings {
 public:
  struct Grant {
    uint64_t generation = 0;
    bool shared = false;
    uint64_t presented = 0;
    Caller caller = kAnyCaller;
    wire::Origin origin;
    std::shared_ptr<void> inode;  // See keep_inode_of.
  };

  // Call it as grants arrive, with their number and the length of all their names.
  void expect(size_t grants, size_t name_bytes);
  // Returns whether that ends the offer of a share.
  bool add(std::string_view name, const Grant& grant);
  // These make the request and forget the leases, or refuse and change nothing.
  Expected<wire::Release> release(const Picks& picks, Writes writes, Ends ends = Ends::kOfferFirst);
  Expected<wire::Offer> offer(const Picks& picks);
  Expected<> check_held(std::string_view name, uint64_t generation);
  // A release with that `guard` in its picks must follow.
  void add_guard(std::string_view name, uint64_t generation, const void* guard);

  // For the grant of a rescue. Its mark lasts until it is given up, or the guests have ended.
  void mark_as_running(std::string_view name, uint64_t generation, const std::string& socket,
                       int passed_file) {
    running_.try_emplace(std::string(name), socket, generation).first->second.raise(passed_file);
  }
  void note_end_of_guests() { running_.clear(); }

  // The daemon has been made to wait for all that was written so far.
  void forget_writes();

  bool holds_any() const { return entries_.size() > offers_; }
  // A name comes once for each grant.
  std::vector<std::string> held() const;

  // The daemon, asked at `asked`, has said that this much is left until its host's expiry.
  void note_expiry(std::chrono::microseconds asked, uint64_t valid_us);
  std::chrono::microseconds time_left() const;

 private:
  // What the grants of one reply share. Their names lie in it, which spares each an allocation.
  struct Arrival {
    WriteTally tally = WriteTally::now();
    std::string names;
  };
  // A grant or an offer. A name has several only if it is shared, and at most one offer.
  struct Entry {
    uint64_t generation = 0;
    Caller giver = kAnyCaller;  // Of an offer.
    std::shared_ptr<Arrival> arrival;
    wire::Origin origin;
    std::shared_ptr<void> inode;
    bool shared = false;
    bool offered = false;
    bool picked = false;  // By an earlier name of the call that is being checked.
  };
  struct Hash {
    // Not noexcept, which makes the map keep each hash and never compute one again.
    size_t operator()(std::string_view name) const { return std::hash<std::string_view>()(name); }
  };
  using Entries = std::unordered_multimap<std::string_view, Entry, Hash>;
  using Place = Entries::iterator;
  using Wanted = std::optional<uint64_t>;  // A generation, or any.

  Place find(std::string_view name, Wanted generation, bool offered);
  Expected<Place> pick_to_release(std::string_view name, Wanted generation, Caller caller,
                                  Ends ends);
  Expected<Place> pick_to_offer(std::string_view name, Wanted generation);
  template <typename Pick>
  Expected<std::vector<Place>> pick_all(const Picks& picks, Pick pick);
  static const WriteTally* oldest_tally(const std::vector<Place>& places);
  static std::optional<wire::Children> children_under(const std::vector<Place>& places,
                                                      const Picks& picks, Writes writes);
  static std::optional<wire::Written> written_under(const std::vector<Place>& places,
                                                    Writes writes);
  static std::vector<wire::Origin> origins_of(const std::vector<Place>& places);
  tl::unexpected<Error> not_held(std::string_view name, Wanted generation);

  Entries entries_;
  std::shared_ptr<Arrival> arrival_;  // The latest.
  size_t offers_ = 0;
  LapsedOffers lapsed_;
  ShareGuards guards_;
  std::map<std::string, wire::RunningMark> running_;
  std::chrono::microseconds sure_until_{};
};

}  // namespace tenure
