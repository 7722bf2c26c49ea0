#include "model/cache/ledger.h"

namespace tenure::model::cache {

using State = Entry::State;

void Ledger::inherit(const Record& last) {
  record_.stamp = {self_.incarnation, 1};
  raise_floor(last.highest);
  // These pages drop the last holder's offers, and those who pass them must learn why.
  if (world_.keeps(Rule::kHeirRaisesFloor)) raise_floor(date_of(self_.verdicts_heard));
  for (int name = 0; name < kNames; ++name) {
    const Entry& left = last.entries[name];
    const Time drained =
        left.state != State::kNone ? world_.fates[last.stamp.incarnation].drained : kLongAgo;
    record_.entries[name] = {.taken = left.taken, .bequest = std::max(left.bequest, drained)};
    if (record_.entries[name].bequest <= world_.time.now())
      record_.entries[name].bequest = kLongAgo;
  }
  if (last.stamp != Stamp() && world_.keeps(Rule::kHeirStartsUnpaged)) {
    drop_pages();
  } else {
    write_pages();
  }
  for (int disk = 0; disk < world_.weather.disks; ++disk) tasks_.spawn(keep_up(disk));
}

void Ledger::put(int name, const Entry& entry) {
  const Keys keys_before = keys_in(row_of(name));
  const Entry old = std::exchange(record_.entries[name], entry);
  if (old.state == State::kHeld && entry.state != State::kHeld) raise_floor(old.generation);
  record_.highest = std::max(record_.highest, entry.generation);
  touch();
  if (!has_pages()) return;
  const bool drops = old.state != State::kNone && entry.state == State::kNone;
  const bool claims = old.state == State::kNone && entry.state == State::kClaiming;
  if (drops || claims || keys_in(row_of(name)) != keys_before) compose_page(row_of(name));
}

void Ledger::raise_floor(Generation floor) {
  record_.floor = std::max(record_.floor, floor);
  record_.highest = std::max(record_.highest, floor);
}

Keys Ledger::keys_in(int row) const {
  Keys keys;
  for (int name = row; name < kNames; name += kRows) {
    const Entry& entry = record_.entries[name];
    if ((entry.taken != 0 && world_.keeps(Rule::kDebtHasSlot)) ||
        (entry.bequest != kLongAgo && world_.keeps(Rule::kBequestHasSlot))) {
      keys |= world_.key_of(name, false);
    } else if (entry.state != State::kNone) {
      keys |= world_.key_of(name, entry.shared);
    }
  }
  return keys;
}

void Ledger::drop_pages() {
  if (!std::exchange(record_.unpaged, true)) unpaged_since_ = record_.stamp.version;
  record_.page_versions = {};
  touch();
}

void Ledger::write_pages() {
  touch();
  for (int row = 0; row < kRows; ++row) compose_page(row);
}

void Ledger::say_paged() {
  record_.unpaged = false;
  touch();
}

void Ledger::touch() {
  ++record_.stamp.version;
  wanted_.notify();
}

void Ledger::compose_page(int row) {
  const Generation floor = world_.keeps(Rule::kPageHasFloor) ? record_.floor : 0;
  pages_[row] = {record_.stamp, floor, keys_in(row)};
  record_.page_versions[row] = record_.stamp.version;
}

Task<bool> Ledger::await_on(Link link) {
  const Copy& copy = copies_[link.disk];
  const auto has_it = [&, version = record_.stamp.version] {
    return copy.version >= version && copy.session >= link.session;
  };
  wanted_.notify();
  co_await delivered_.until(
      [&, failures = copy.failures] { return has_it() || copy.failures > failures; });
  co_return has_it() && copy.session == link.session;
}

Task<> Ledger::save() {
  return on_a_majority(self_, [this](Link link) { return await_on(link); });
}

// It takes the host a while to read its pages back from a new connection, and to mend them.
Task<> Ledger::keep_up(int disk) {
  const Copy& copy = copies_[disk];
  const int& session = world_.disks[disk].session;
  for (Time read_back = world_.time.now();;) {
    const bool due = co_await wanted_.until(
        [&] { return copy.version < record_.stamp.version || copy.session != session; }, read_back);
    const bool checks = world_.time.now() >= read_back;
    if (checks) read_back = world_.time.now() + world_.time.about(400ms);
    const bool whole = checks && copy.whole_in != session;
    const int failures = copy.failures;
    if (due || whole) co_await deliver({self_, disk}, whole);
    if (copy.failures > failures)
      co_await wanted_.wait(world_.time.now() + world_.time.about(40ms));
  }
}

Task<> Ledger::deliver(Link link, bool whole) {
  Copy& copy = copies_[link.disk];
  const Record record = record_;
  std::bitset<kRows> resent;
  for (int name = 0; name < kNames && world_.keeps(Rule::kPageOnEachConnection); ++name) {
    const bool unannounced = record.unpaged || record.entries[name].state == State::kClaiming;
    if (unannounced && copy.session != link.session) resent.set(row_of(name));
  }
  Trip trip(link);
  Trip unheeded(link);
  if (const int group = group_of(self_.id); world_.has_gate(group) && copy.session != link.session)
    (world_.keeps(Rule::kClaimOpensGate) ? trip : unheeded).write(link.image.gates[group], true);
  trip.write_own(link.image.records[self_.id], record);
  for (int row = 0; row < kRows; ++row) {
    if (record.page_versions[row] == 0) continue;
    if (whole || resent[row] || record.page_versions[row] > copy.version)
      trip.write_own(link.image.pages[row][self_.id], pages_[row]);
  }
  if (co_await trip.finish()) {
    copy.session = link.session;
    copy.version = record.stamp.version;
    if (whole) copy.whole_in = link.session;
  } else {
    ++copy.failures;
  }
  name_in_pulses();
  delivered_.notify();
}

void Ledger::name_in_pulses() {
  ByDisk<Copy> newest_first = copies_;
  std::ranges::sort(newest_first, std::greater(), &Copy::version);
  if (const int version = newest_first[world_.weather.disks / 2].version; version > 0)
    world_.saved[self_.id] = {{self_.incarnation, version}, record_.highest};
}

}  // namespace tenure::model::cache
