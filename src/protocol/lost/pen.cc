#include "protocol/lost/pen.h"

#include "base/on_exit.h"

namespace tenure::wills {
namespace {

constexpr const char* kUnendedNote = "unended";
constexpr Duration kLateRenewal = 2s;

// Neighbours become one request.
std::vector<Extent> joined(std::vector<Extent> extents) {
  std::ranges::sort(extents, {}, &Extent::first);
  std::vector<Extent> runs;
  std::shared_ptr<Bytes> run;
  for (const Extent& extent : extents) {
    if (runs.empty() || runs.back().first + run->size() / kSectorBytes != extent.first)
      runs.push_back({extent.first, run = std::make_shared<Bytes>()});
    run->insert(run->end(), extent.data->begin(), extent.data->end());
  }
  return runs;
}

}  // namespace

Pen::Pen(Disks& disks, Membership& member) : disks_(disks), member_(member) {
  member.notebook().inherited(Notebook::Kind::kWill)[kUnendedNote].get(unended_);
  unended_ &= disks.all();  // A disk may have left since.
  for (const size_t place : places_in(unended_)) {
    disks[place].assume_unended(disks.layout().wills());
    tasks_.spawn(note_end(place));
  }
}

bool Pen::is_cut_off() const {
  const Timers& timers = disks_.timers();
  const Time overdue = member_.expiry() - timers.expiry + timers.slow_renew() + kLateRenewal;
  return !disks_.is_majority(disks_.scheduler().now() < overdue ? disks_.usable()
                                                                : disks_.taking_writes());
}

Task<bool> Pen::write(size_t place, std::vector<Extent> extents, Lane lane,
                      Link::Contents contents) {
  if (!may_write(place)) co_return false;
  ++writes_[place];
  const OnExit ended([this, place] {
    --writes_[place];
    disks_.changed().notify();
  });
  if (!unended_[place]) {
    note(place, true);
    tasks_.spawn(note_end(place));
  }
  member_.notebook().commit();
  co_return co_await disks_[place].write(joined(std::move(extents)), lane, contents);
}

void Pen::note(size_t place, bool unended) {
  unended_[place] = unended;
  member_.notebook().put(Notebook::Kind::kWill, kUnendedNote, unended_);
}

Task<> Pen::note_end(size_t place) {
  co_await disks_.changed().until(
      [&] { return writes_[place] == 0 && disks_[place].has_ended(disks_.layout().wills()); });
  note(place, false);
  member_.notebook().commit();
  disks_.changed().notify();
}

}  // namespace tenure::wills
