#include "model/cache/screen.h"

namespace tenure::model::cache {
namespace {

Task<> mend(Link link, int row, int group) { co_await refresh(link, row, group); }

class Screen {
 public:
  Screen(Link link, int row, Groups open, Keys keys, Sight& sight)
      : link_(link), row_(row), open_(open), keys_(keys), sight_(sight) {}

  Task<bool> run(Flagged* own) {
    if (!co_await look(own)) co_return false;
    // In a crowd, a stale group's note is on its way.
    for (pass_by_notes(); unsettled().any() && world_.time.chance(0.3); pass_by_notes()) {
      Trip trip(link_);
      read_cells(trip, true);
      if (!co_await trip.finish()) co_return false;
    }
    if (const Groups rest = unsettled(); rest.any()) {
      Trip trip(link_);
      read_groups(trip, rest);
      if (!co_await trip.finish()) co_return false;
    }
    mend_stale(own != nullptr ? Groups(read_).reset(group_of(link_.self.id)) : read_);
    search_pages();
    co_return true;
  }

 private:
  Task<bool> look(Flagged* own) {
    const int own_group = group_of(link_.self.id);
    Trip trip(link_);
    read_cells(trip, own == nullptr);
    if (own == nullptr) co_return co_await trip.finish();

    index_.notes = own->early.notes;
    read_groups(trip, (matching() & open_).set(own_group));
    if (!co_await trip.finish()) co_return false;
    own->stood = index_.flags[own_group] == own->nonce;
    if (own->stood) send_note(link_, row_, own_group, own->nonce, pages_[own_group]);
    if (!world_.keeps(Rule::kFlagsAfterClaim)) index_.flags = own->early.flags;
    co_return true;
  }

  void read_cells(Trip& trip, bool with_notes) {
    for (int group = 0; group < kGroups; ++group) {
      trip.read(link_.image.flags[row_][group], index_.flags[group], Rule::kBadCellIsStale);
      if (with_notes)
        trip.read(link_.image.notes[row_][group], index_.notes[group], Rule::kBadCellIsStale);
    }
  }

  void read_groups(Trip& trip, Groups groups) {
    read_ |= groups;
    for (int group = 0; group < kGroups; ++group) {
      if (groups[group]) read_group(trip, link_.image, row_, group, pages_[group]);
    }
  }

  Groups matching() const {
    Groups groups;
    for (int group = 0; group < kGroups; ++group)
      groups[group] = index_.notes[group] && (index_.notes[group]->keys & keys_).any();
    return groups;
  }

  Groups unsettled() const { return open_ & ~read_ & ~passed_; }

  // Any value that the flag has had since the claim will do.
  bool is_fresh(int group) const {
    const std::optional<Note>& note = index_.notes[group];
    return note && std::ranges::count(flags_seen_[group], note->nonce) > 0;
  }

  void pass_by_notes() {
    const Groups candidates = unsettled() & ~matching();
    for (int group = 0; group < kGroups; ++group) {
      if (index_.flags[group]) flags_seen_[group].push_back(*index_.flags[group]);
      if (!candidates[group] || !is_fresh(group)) continue;
      world_.reach("a note passed a group");
      passed_.set(group);
      sight_.add({.floor = index_.notes[group]->floor});
    }
  }

  void mend_stale(Groups groups) {
    for (int group = 0; group < kGroups; ++group) {
      if (!groups[group] || is_fresh(group)) continue;
      world_.reach("a stale group was read");
      if (!world_.keeps(Rule::kNoteHasOwnNonce) && index_.flags[group]) {
        send_note(link_, row_, group, *index_.flags[group], pages_[group]);
      } else if (world_.keeps(Rule::kReadersMend) && world_.time.chance(world_.weather.mending)) {
        link_.self.errands.spawn(mend(link_, row_, group));
      }
    }
  }

  void search_pages() {
    for (int id = 0; id < kIds; ++id) {
      if (!read_[group_of(id)]) continue;
      const std::optional<Page>& page = pages_[group_of(id)][id % kIdsInAGroup];
      sight_.add({Ids().set(id, (keys_of(page) & keys_).any()), page ? page->floor : 0});
    }
  }

  Link link_;
  World& world_ = link_.world;
  int row_;
  Groups open_;
  Keys keys_;
  Sight& sight_;
  Index index_;
  ByGroup<std::vector<Nonce>> flags_seen_;
  ByGroup<GroupPages> pages_;
  Groups read_;
  Groups passed_;
};

}  // namespace

Task<bool> screen(Link link, int row, Groups open, Keys keys, Flagged* own, Sight& sight) {
  Screen search(link, row, open, keys, sight);
  co_return co_await search.run(own);
}

}  // namespace tenure::model::cache
