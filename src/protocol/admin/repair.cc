#include "protocol/admin/repair.h"

#include "protocol/admin/addresses.h"
#include "protocol/admin/dependants.h"
#include "protocol/admin/old_formats.h"
#include "protocol/admin/vacancy.h"
#include "protocol/io/other_data.h"
#include "protocol/io/porch.h"
#include "protocol/layout/filler.h"
#include "protocol/trust/admission.h"

namespace tenure {
namespace {

constexpr size_t kMostWritesAtOnce = 16;
constexpr Duration kQuickBatch = 1s;

// Sectors of ours are no obstacle: an interrupted repair or a late write leaves them.
bool holds_other_data(const Bytes& start, ClusterId cluster) {
  for (SectorNo address = 0; address < start.size() / kSectorBytes; ++address) {
    const SectorView sector = sector_at(start, address);
    if (!Range::between(Layout::scratch().first, Layout::kCordons.end()).contains(address) &&
        !is_signpost(start, address) && !is_unused(sector) &&
        !is_intact(sector, cluster, address) && !Porch::is_trace(sector, address))
      return true;
  }
  return false;
}

Result<> check_adoptable(const RawDisk& disk, const Bytes& start, const Label& wanted,
                         uint32_t newest) {
  const Cluster& cluster = wanted.cluster;
  const Label label = decode_any_start(start);
  if (label.cluster.disks == 0) {
    if (holds_other_data(start, cluster.id)) return disk.fault("holds other data");
    return disk.check_size(cluster.layout);
  }
  if (label.cluster.origin != cluster.origin) return disk.fault("belongs to another cluster");
  if (starts_with_other_data(start))
    return disk.fault("holds other data, although it has been this cluster's");
  const bool replaced = label.cluster == cluster && label.copy < newest;
  const bool missed_upgrade = label.is_old() && label.cluster.revision < cluster.revision;
  if (label.place != wanted.place || !(replaced || missed_upgrade || label.predates(cluster)))
    return disk.fault("is not empty: it is this cluster's disk {}", label.place);
  return disk.check_size(cluster.layout);
}

Task<Chore<>> examine(RawDisk& disk, const Label& wanted, uint32_t newest) {
  // Unreadable sectors pass for other data, which is no obstacle on a disk that bears our label.
  const Result<Buffer> start = co_await disk.read_past_errors(disk.start(wanted.cluster.layout));
  // A daemon whose requests are stuck on the old LUN cannot see that its address has moved.
  if (!start)
    co_return setback(
        Setback::kUnavailable,
        start.error() + ". If that address now leads to a new LUN, reload tenured first");
  co_return as(Setback::kRefused, check_adoptable(disk, **start, wanted, newest));
}

// Each later write looks for this one first. The last look may be many seconds old.
Task<Chore<>> mark(RawDisk& disk, const Label& wanted, uint32_t newest) {
  if (Chore<> fit = co_await examine(disk, wanted, newest); !fit) co_return fit;
  const Extent trace = Porch::trace(Porch::kSpareSector, wanted.cluster.id + wanted.place);
  const Result<> written = co_await disk.write(trace);
  disk.recognise_by(trace);
  co_return as(Setback::kUnavailable, written);
}

// The cluster is a disk short meanwhile, so it sends as many at once as the disk takes quickly.
Task<Chore<>> fill(Scheduler& scheduler, RawDisk& disk, const Cluster& cluster, Wanted wanted) {
  const std::vector<Extent> filler = encode_filler(cluster.id, cluster.layout);
  size_t count = 1;
  for (std::span<const Extent> rest = filler; !rest.empty();) {
    // The last overlaps the one before, so it goes alone.
    const auto batch = rest.first(std::clamp<size_t>(rest.size() - 1, 1, count));
    rest = rest.subspan(batch.size());
    const Time sent = scheduler.now();
    const Result<> written = co_await disk.write_together({batch.begin(), batch.end()});
    if (!written) co_return setback(Setback::kUnavailable, written.error());
    if (Chore<> still = check_wanted(wanted); !still) co_return still;
    const bool quick = scheduler.now() - sent < kQuickBatch;
    count = std::clamp<size_t>(quick ? 2 * count : count / 2, 1, kMostWritesAtOnce);
  }
  co_return {};
}

// The copy number is taken before any disk bears it, or a later repair could give it to another.
Task<Chore<>> post_marks(Disks& disks, Roster& roster, const Label& label) {
  const size_t place = label.place;
  Marks marks = roster.board().marks();
  marks.lost[place] = std::max(marks.lost[place], marks.healed[place]) + 1;
  marks.copies[place] = label.copy;
  if (!label.wwid.empty()) marks.name_lun(place, label.wwid);
  roster.board().post(marks);
  if (co_await await_mark(disks, roster, place, label.copy)) co_return {};
  co_return setback(Setback::kUnavailable, "the other disks did not take the news of the repair");
}

// A header of version 1 stays until the new one stands, or an interrupted repair would leave the
// old table with nothing to show whose it is.
Task<Chore<>> write_fresh(RawDisk& disk, const Label& label, Marks marks) {
  const Result<Buffer> old = co_await disk.read_past_errors(Layout::kSignpost);
  if (!old) co_return setback(Setback::kUnavailable, old.error());
  ExtentBuilder marked(label.cluster.id, label.cluster.layout.marks());
  encode_marks(marks, marked);
  std::vector<Extent> extents{encode_fresh_hosts(label.cluster), marked.finish(),
                              encode_no_cordons(), encode_headers(label)};
  const bool version1 = decode_signpost(**old).kind == Signpost::Kind::kVersion1;
  extents.insert(version1 ? extents.end() : extents.begin(), encode_signpost());
  co_return as(Setback::kUnavailable, co_await disk.write_all(std::move(extents)));
}

Label next_label(const Disks& disks, const Roster& roster, size_t place) {
  return {Label::Kind::kTenure, disks.cluster(), static_cast<uint8_t>(place),
          roster.board().marks().next_copy(place)};
}

Task<Chore<>> check_fresh(Disks& disks, Roster& roster, size_t place, RawDisk& disk,
                          uint32_t newest) {
  const Label label = next_label(disks, roster, place);
  Chore<> fit = as(Setback::kRefused, co_await disk.connect());
  if (fit) fit = co_await examine(disk, label, newest);
  if (fit && disk.wwid().empty() && disks[0].demands_identity() && !label.cluster.allows_no_wwid)
    fit = as(Setback::kRefused, disk.fault("{}", kHasNoWwid));
  co_return fit;
}

}  // namespace

Task<Chore<>> check_fresh(Disks& disks, Roster& roster, size_t place, Disk& fresh, bool is_free) {
  RawDisk disk(disks.scheduler(), fresh, place);
  const uint32_t newest = roster.board().marks().copies[place] + (is_free ? 1 : 0);
  co_return co_await check_fresh(disks, roster, place, disk, newest);
}

bool is_same_lun(const Disk& one, const Disk& other) {
  return one.address() == other.address() || (!one.wwid().empty() && one.wwid() == other.wwid());
}

Task<Chore<>> adopt_disk(Disks& disks, Roster& roster, Areas& areas, size_t place, Disk& fresh,
                         bool vacated, Wanted wanted) {
  Label label = next_label(disks, roster, place);
  const uint32_t newest = roster.board().marks().copies[place];
  const bool moves = &fresh != &disks[place].disk();
  RawDisk disk(disks.scheduler(), fresh, place);
  const auto look_for_images = [&]() -> Task<Chore<>> {
    if (vacated) co_return {};
    const Chore<Vacancy> found = co_await check_vacated(disks, roster, areas, place, moves);
    co_return found.map([&](Vacancy why) { vacated = why == Vacancy::kSameArray; });
  };
  const auto prepare = [&]() -> Task<Chore<>> {
    Chore<> done = co_await check_fresh(disks, roster, place, disk, newest);
    if (done) done = co_await look_for_images();
    Dependants dependants(disks, roster, place);
    if (done && !disks[place].is_where_it_was() &&
        disks.scheduler().defends("repair-spares-dependants"))
      co_await dependants.look();
    if (done && fresh.is_numbered()) done = co_await mark(disk, label, newest);
    // An earlier repair may have writes on their way, its headers among them.
    if (done)
      done =
          as(Setback::kUnavailable, co_await disk.drain(label.cluster.timers.drain,
                                                        Layout::scratch(), disks.deepest_queue()));
    if (done) done = co_await dependants.check_none_renews();
    if (done) done = co_await examine(disk, label, newest);
    co_return done;
  };
  Chore<> done = co_await while_wanted(disks.scheduler(), wanted, prepare());
  // If this repair fails, another host's can bring the disk into use while a write may yet land.
  if (disks.scheduler().defends("a-failed-repair-is-drained"))
    disk.on_write([&] { return disks[place].note_raw_write(); });
  if (done) done = as(Setback::kUnavailable, co_await disk.erase_end());
  // This takes longest, and fails on a full pool, so the old disk is dropped only afterwards.
  if (done) done = co_await fill(disks.scheduler(), disk, disks.cluster(), wanted);
  // A guest may have started on the old array meanwhile.
  if (done && disks.scheduler().defends("images-are-looked-for-again"))
    done = co_await while_wanted(disks.scheduler(), wanted, look_for_images());
  label.wwid = disk.wwid();
  if (done && moves && !co_await publish_address(disks, roster, disk, place))
    done = setback(Setback::kUnavailable, "the disks did not take the new address");
  if (done) done = co_await post_marks(disks, roster, label);
  if (done) done = co_await write_fresh(disk, label, roster.board().marks());
  disks[place].ping();
  co_return done;
}

}  // namespace tenure
