#pragma once

#include <unordered_map>

#include "protocol/lost/estates.h"
#include "protocol/lost/will_copies.h"
#include "protocol/lost/will_space.h"

namespace tenure::wills {

inline constexpr const char* kNoRoom =
    "this host has no room left on the disks for definitions: see `tenure maintain --will-size`";

// A grant that this host has to itself.
struct Holding {
  Generation generation = 0;
  DiskSet image_disks;
  bool rests = false;  // It is on offer, or its holder has ended.
  // A rescue, or a tentative grant. It has no item until it is changed, or added again.
  bool is_deferred = false;
  Generation took_back = 0;  // The offer of its holder's own that it took.
  uint32_t user = 0;         // These two are as in AcquireRequest.
  bool is_alias = false;
  Generation reserved_as = 0;  // Its first, if it has another: see AcquireRequest::comes_last.
  std::string label;           // As in Item.
};
using Holdings = std::map<std::string, Holding>;

// This host's will: what is to be listed as lost if it dies, and what its ID's earlier holders
// left.
//
// A reader may or may not see a version that its host died writing. So an item comes and goes in
// two steps, and whatever any reader could list is in every version that a grant could read:
//
//     absent --> there, but not sure --> listed --> dropped --> absent
class Will {
 public:
  // A new state of a definition. One that is not ready has only a caveat.
  struct Change {
    std::optional<Defined> defined;  // Unset: as it is.
    Definition definition;
    std::optional<uint8_t> hosts_lost;
    std::optional<uint8_t> power_cuts;
    std::optional<bool> has_ordinary_pages;
    std::optional<ParkMark> parked;
  };

  Will(Disks& disks, WillReader& reader, Estates& estates, Membership& member, Pen& pen);
  // Call it first, with what the last daemon left.
  void start(const Holdings& kept);
  HostId id() const { return self_.id; }
  // Otherwise it writes nothing until it has a lease to list.
  void inherit_now() {
    if (!ready_) hurry();
  }

  // A lease is listed a moment later, so a brief grant costs nothing. One that took back its own
  // offer keeps the definition.
  void add(const std::string& lease, const Holding& holding);
  void set_image_disks(const std::string& lease, DiskSet image_disks);
  // Whether one that took back its offer would not be listed yet.
  bool is_relisting(const std::string& lease) const {
    return held_.contains(lease) && items_.at(held_.at(lease)).listed_by > durable_;
  }
  void rest(const std::string& lease) { unlist(lease, Item::State::kResting); }
  void drop(const std::string& lease) { unlist(lease, Item::State::kDropped); }
  // No other host may be granted the lease until this is false.
  bool is_unlisting(const std::string& lease) const { return unlisting_.contains(lease); }
  Task<> await_unlisted(const std::string& lease);

  // Keeps room for a copy of a lost item, which becomes its rescue's own at the first change.
  enum class Copy { kWhole, kUnread, kNoRoom };
  Task<Copy> set_aside(Estates::Found lost, Room room);
  void free_aside(const std::string& lease);
  // If this will has inherited that item, its room comes free.
  void note_receipt(const Estates::Found& found);

  // For the first change of a rescue.
  Task<bool> has_room_for(std::string lease, Definition definition);
  // Returns once it is durable, or false if that grant has ended. Changes keep their order.
  Task<Result<bool>> change(std::string lease, Generation generation, Change change);

  // For an item that is marked already. Nothing waits for it to be durable.
  void set_stage(const std::string& lease, ParkMark::Stage stage);

  // The index has those facts for a while, if it has room. With none, it soon has none.
  void offer_room(std::optional<HostFacts> facts) {
    offering_.emplace().spawn(show(std::move(facts)));
  }
  bool offers_room() const { return host_.has_value(); }

  // The definition that is set aside, if that is in memory.
  std::optional<Definition> recall(const std::string& lease) const;
  const Item* item(const std::string& lease) const {
    return held_.contains(lease) ? &items_.at(held_.at(lease)) : nullptr;
  }

 private:
  using Part = WillCopies::Part;
  struct Own : Item {
    std::shared_ptr<Part> part;     // Its body.
    std::optional<uint16_t> place;  // In the newest index.
    bool shown = false;             // Some version lists it.
    uint64_t gone_after = 0;        // The version that drops it.
    uint64_t copied_tag = 0;        // Of the lost body that it was set aside for.
    uint64_t listed_by = 0;         // The version that lists it again, after a take-back.
    Time since;
    uint64_t changes = 0;
  };
  struct Waiting : Holding {
    Time since;
  };

  void start_from(const Head& head, std::string packed, Index index, bool is_own);
  Task<> take_over();
  Task<> keep_writing();
  Task<> await_work();
  Task<> write();
  void note_dates();
  void make_index();
  void count_items();
  void note_durable();
  Task<> show(std::optional<HostFacts> facts);
  void set_host(std::optional<HostFacts> facts);
  Task<> keep_tidying();
  Task<> drop_what_was_granted();
  void drop_inherited(Slot slot);

  Own* find(const std::string& lease);
  Task<> await_ready();
  Task<> await_durable(uint64_t version);
  Slot take_slot(WillSpace::Use use, Room room);
  bool take_room(const Estates::Found& lost, Room room);
  std::shared_ptr<Part> make_part(const Blob& blob, std::string_view packed) const;
  void free(const Own& item);
  Own* admit(const std::string& lease, Room room = Room::kNew);
  void admit_all();
  Own* supersede(Own& item);
  void drop_superseded(const std::string& lease);
  void unlist(const std::string& lease, Item::State state);
  void unlist(Own& item, Item::State state);
  Result<> redefine(Own& item, const Change& change);
  void set_caveat(Own& item, std::string caveat);
  void list_soon();
  // Returns the version that will carry all changes so far.
  uint64_t hurry();

  Disks& disks_;
  Scheduler& scheduler_ = disks_.scheduler();
  WillReader& reader_;
  Estates& estates_;
  const Holder self_;
  const Incarnation incarnation_;
  Notebook& notebook_;
  WillSpace space_{disks_.layout().will_sectors};

  std::map<Slot, Own> items_;  // By receipt.
  std::optional<HostFacts> host_;
  size_t item_bytes_ = 0;   // With that.
  std::set<Slot> lenders_;  // Those items that have a trial's slot, and may give it up.
  std::unordered_map<std::string, Slot> held_;    // Those of grants that have not ended.
  std::map<std::string, Slot> superseded_;        // Listed until their successors are.
  std::map<std::string, Waiting> waiting_;        // Grants that have no item yet.
  std::map<std::string, Own> aside_;              // Their room counts as used.
  std::map<std::string, uint64_t> unlisting_;     // Until that version is durable.
  std::vector<uint16_t> dropped_;                 // As in the head, however many there are.
  std::vector<std::pair<uint64_t, Blob>> spent_;  // Old bodies, until that version is durable.

  Head head_;  // The newest.
  std::shared_ptr<Part> index_;
  std::string unnoted_index_;
  uint64_t versions_ = 0;  // These two count from this daemon's start.
  uint64_t durable_ = 0;
  bool ready_ = false;  // No version but this daemon's can be read any more.
  bool needs_index_ = false;
  bool is_awaited_ = false;
  Time list_at_ = kNever;
  Time rested_at_ = kLongAgo;
  Signal changed_{scheduler_};
  Signal written_{scheduler_};
  WillCopies copies_;
  Tasks tasks_;
  std::optional<Tasks> offering_;
};

}  // namespace tenure::wills
