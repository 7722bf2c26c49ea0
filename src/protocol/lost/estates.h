#pragma once

#include <map>
#include <memory>
#include <set>

#include "base/batcher.h"
#include "protocol/lost/will_reader.h"

namespace tenure::wills {

// What the dead holders of each host ID have left: its *estate*. That is all of a will whose writer
// has ended, and the inherited part of a live host's. It grows only with a verdict, so what was
// read since the ID's last verdict shows all that a grant must look for.
class Estates {
 public:
  struct Found {
    HostId estate = 0;
    Item item;
  };
  struct Lost : Found {
    LostLease lease;
  };

  Estates(Disks& disks, Roster& roster, WillReader& reader)
      : disks_(disks), roster_(roster), reader_(reader) {}

  // Reads the heads of the IDs that have had a verdict since they were last read. If it finds wills
  // that other members cannot read yet, it waits until they can.
  Task<bool> refresh() { return refreshes_.next(); }
  // From now on it does so unasked, so that a grant seldom has to.
  void keep_fresh() { tasks_.spawn(follow_verdicts()); }
  Task<bool> read_verdicts() { return board_reads_.next(); }

  // Every item that a grant of the lease must write a receipt for. It rarely reads anything.
  Task<std::vector<Found>> find(std::string lease);
  // Its receipt is durable.
  void note_receipt(const Found& found);
  // The slots of those items that have one.
  Task<std::vector<Slot>> find_receipts(HostId id, std::vector<Item> items);

  struct Listed {
    LostList list;
    std::vector<std::string> without_trials;  // Among those. No will shows that one has a taker.
  };
  // With `is_watching`, this host hears of each verdict within a second anyway.
  Task<Listed> list(LostQuery query, bool is_watching);
  Task<std::optional<Lost>> look_up(std::string lease);
  // As it would be listed if it had neither a trial nor a receipt.
  Lost as_lost(const Found& found) const {
    return {found, judge(found.estate, found.item, nullptr)};
  }

  struct Size {
    Epoch ended = 0;
    Generation last_trial = 0;  // The newest rescue that has failed.
    Head::Count lost;
    Head::Count open;            // Those that are being rescued too.
    std::string host_name;       // Of the last host to leave any.
    uint64_t dead_rescuers = 0;  // Of those whose trials this host has seen open.
  };
  // Of those that are not empty, as they were last read.
  std::map<HostId, Size> sizes() const;
  // Without the items that have receipts.
  Task<Size> count(HostId id);

  struct Whole {
    Head head;
    std::string packed;  // Empty if no disk has the index any more.
    Index index;
  };
  Task<std::optional<Whole>> read_whole(HostId id);

  // Whether the host that wrote that head has outlived a verdict on its epoch.
  Task<bool> may_still_run(HostId id, Head head);

  Generation clock() const { return roster_.clock().at(scheduler_.now()); }

 private:
  // One reading of a head, and of its index if that was needed.
  struct View {
    Head head;
    bool has_ended = false;
    bool is_on_a_majority = false;
    DiskSet unfilled;  // As in FoundHead.
    std::shared_ptr<const Whole> whole;

    Head::Count count() const { return has_ended ? head.listed : head.inherited; }
    bool lists(const Item& item) const;
    bool may_list(const Item& item) const;
    std::span<const Item> items_of(const std::string& lease) const;
  };
  using Slots = std::shared_ptr<const Reading>;
  struct Known {
    Epoch ended = 0;
    Time read_at = kLongAgo;
    DiskSet unseen;                                  // The disks that did not answer then.
    std::array<Generation, kMaxDisks> last_swept{};  // As WillReader had it then.
    std::pair<uint32_t, bool> strays;                // As strays_of() gave them.
    std::shared_ptr<View> view;                      // Null if nothing was ever written.
    // They grow in a burst and then stay, so the nodes of a set would each pin a page.
    std::vector<Names::Hash> cleared;                   // Names that need no receipt here.
    std::vector<std::pair<Slot, Generation>> receipts;  // Those that this host has written.
    std::vector<std::pair<HostId, Epoch>> rescuers;     // Their trials have hidden an item.
    std::unique_ptr<Batcher<bool>> index_reads;
    std::vector<Item> wanted_slots;
    std::unique_ptr<Batcher<Slots>> slot_reads;
  };
  struct Checked {
    std::vector<Lost> lost;
    std::vector<Lost> starting;
    Head::Count open;  // Those that are being rescued too.
    uint64_t unlisted = 0;
  };
  using Wanted = std::function<std::vector<Item>(const View&)>;

  std::pair<uint32_t, bool> strays_of(HostId id) const;
  Lane lane() const { return winners_ > 0 ? Lane::kUrgent : Lane::kBallot; }
  Task<> follow_verdicts();
  Task<bool> read_new_heads(bool for_grants);
  Task<DiskSet> find_disks_in_a_sweep();
  bool may_be_outdated(const Known& known, DiskSet in_a_sweep) const;
  Task<> await_sweep_of_heads();
  bool only_this_host_can_read(HostId id, std::span<const Item> items, const Reading& slots) const;
  Task<bool> read_wanted_heads();
  Task<> read_heads(std::vector<HostId> ids);
  Task<> read_head(HostId id);
  Task<bool> read_index(HostId id);
  Task<std::optional<View>> open(HostId id);
  Task<> forget_index_later(std::weak_ptr<View> view);
  bool may_have(const Known& known, Names::Hash name) const;
  Task<Slots> read_slots(HostId id, std::span<const Item> items);
  Task<Checked> check(HostId id, Wanted wanted, bool reads_receipts);
  LostLease judge(HostId id, const Item& item, const Reading* slots) const;

  Disks& disks_;
  Scheduler& scheduler_ = disks_.scheduler();
  Roster& roster_;
  WillReader& reader_;
  size_t winners_ = 0;  // Those that are in find(). Other hosts wait for them.
  std::map<HostId, Known> known_;
  std::set<HostId> wanted_heads_;
  Batcher<bool> refreshes_{scheduler_, [this] { return read_new_heads(false); }};
  Batcher<bool> refreshes_for_grants_{scheduler_, [this] { return read_new_heads(true); }};
  Batcher<bool> head_reads_{scheduler_, [this] { return read_wanted_heads(); }};
  Batcher<bool> board_reads_{scheduler_, [this]() -> Task<bool> {
                               co_await roster_.read(disks_.layout().board(), From::kMajority);
                               co_return true;
                             }};
  Tasks tasks_;
};

// The slots of those items, in a will that lies at `space`.
Ranges slots_of(std::span<const Item> items, Range space);
// The disks that show the item's receipt.
DiskSet with_receipt(const Reading& slots, Range space, const Item& item);
std::optional<Trial> last_trial(const Reading& slots, Range space, const Item& item);

}  // namespace tenure::wills
