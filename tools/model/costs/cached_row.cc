#include "model/costs/cached_row.h"

namespace tenure::model::costs {
namespace {

constexpr Duration kOrphanedAfter = 1s;

Task<> refresh(Fleet& fleet, Cell& cell) {
  Scheduler& scheduler = fleet.time.scheduler();
  Cell::Note note{cell.flag = fleet.time.random()};
  cell.flagged = fleet.time.now();
  Time answered = fleet.array.submit({});
  co_await scheduler.sleep_until(answered);
  note.hot = cell.hot;
  answered = fleet.array.submit({fleet.shape.group});
  co_await scheduler.sleep_until(answered);
  cell.note = note;
  fleet.array.submit({});
}

}  // namespace

CachedRow::CachedRow(Fleet& fleet, Host& host, int row)
    : fleet_(fleet), host_(host), row_(row), notes_(width()) {
  reopen();
}

void CachedRow::reopen() { open_ = ~Groups() >> (open_.size() - width()); }

void CachedRow::add(const Name& name) {
  hot_ |= name.hot;
  always_matching_ |= name.shown_in;
  for (int group = 0; group < width(); ++group) {
    if (fleet_.time.chance(fleet_.groups[group].false_match)) always_matching_.set(group);
  }
}

Request CachedRow::write_flag() {
  return {1, [this] {
            Cell& cell = fleet_.cell(row_, host_.group);
            cell.flag = nonce_ = fleet_.time.random();
            cell.flagged = fleet_.time.now();
          }};
}

void CachedRow::see_notes() {
  for (int group = 0; group < width(); ++group) notes_[group] = fleet_.cell(row_, group).note;
}

void CachedRow::see_flags() {
  earlier_flags_ = std::exchange(flags_, {});
  for (int group = 0; group < width(); ++group) flags_.push_back(fleet_.cell(row_, group).flag);
  if (earlier_flags_.empty()) earlier_flags_ = flags_;
}

Request CachedRow::read_notes() {
  return {width(), [this] { see_notes(); }};
}

Request CachedRow::read_flags() {
  return {width(), [this] { see_flags(); }};
}

Request CachedRow::read_flags_and_notes() {
  return {2 * width(), [this] {
            see_flags();
            see_notes();
          }};
}

void CachedRow::read_groups(Groups wanted, Requests& requests) {
  open_ &= ~wanted;
  for (int group = 0; group < width(); ++group) {
    if (!wanted[group]) continue;
    if (group == 0 || !wanted[group - 1]) requests.push_back({0});
    requests.back().sectors += fleet_.shape.group;
    const Cell& cell = fleet_.cell(row_, group);
    if (group == host_.group)
      requests.back().effect = [this, &cell] { hot_in_own_group_ = cell.hot; };
    const bool fresh = cell.flag == cell.note.nonce;
    to_mend_[group] = fresh ? (hot_ & cell.note.hot & ~cell.hot) != 0
                            : cell.flagged + kOrphanedAfter < fleet_.time.now();
  }
}

void CachedRow::send_note() {
  fleet_.cell(row_, host_.group).note = {nonce_, hot_in_own_group_};
  fleet_.array.submit({});
}

void CachedRow::mend() {
  for (int group = 0; group < width(); ++group) {
    if (to_mend_[group]) fleet_.tasks.spawn(refresh(fleet_, fleet_.cell(row_, group)));
  }
}

Groups CachedRow::matching() const {
  Groups groups = always_matching_;
  for (int group = 0; group < width(); ++group) {
    if ((notes_[group].hot & hot_) != 0) groups.set(group);
  }
  return groups & open_;
}

void CachedRow::pass_by_notes() {
  const Groups matches = matching();
  for (int group = 0; group < width(); ++group) {
    const uint64_t nonce = notes_[group].nonce;
    const bool fresh = nonce == flags_[group] || nonce == earlier_flags_[group];
    if (fresh && !matches[group]) open_.reset(group);
  }
}

}  // namespace tenure::model::costs
