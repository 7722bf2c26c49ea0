#include "protocol/repair.h"

#include "protocol/storage/raw_disk.h"

namespace tenure {
namespace {

// Sectors of ours are no obstacle: an interrupted repair or a late write leaves them.
Result<> check_adoptable(const RawDisk& disk, const Bytes& start, const Label& wanted) {
  const Cluster& cluster = wanted.cluster;
  const Label label = decode_headers(start);
  if (label.kind != Label::Kind::kTenure) {
    for (SectorNo address = 0; address < start.size() / kSectorBytes; ++address) {
      const SectorView sector = sector_at(start, address);
      if (!is_blank(sector) && !is_intact(sector, cluster.id, address))
        return disk.fault("holds other data");
    }
    return disk.check_size(cluster.layout);
  }
  if (label.cluster.origin != cluster.origin) return disk.fault("belongs to another cluster");
  const bool replaced = label.cluster == cluster && label.copy + 1 < wanted.copy;
  if (label.place != wanted.place || !(replaced || label.predates(cluster)))
    return disk.fault("is not empty: it is this cluster's disk {}", label.place);
  return disk.check_size(cluster.layout);
}

Task<Chore<>> examine(RawDisk& disk, const Label& wanted) {
  const Result<Buffer> start = co_await disk.read_start(wanted.cluster.layout);
  if (!start) co_return setback(Setback::kUnavailable, start.error());
  co_return as(Setback::kRefused, check_adoptable(disk, **start, wanted));
}

}  // namespace

Task<Chore<>> adopt_disk(Disks& disks, Roster& roster, size_t place) {
  const Cluster& cluster = disks.cluster();
  const Label label{Label::Kind::kTenure, cluster, static_cast<uint8_t>(place),
                    roster.board().marks().copies[place] + 1};
  RawDisk disk(disks.scheduler(), disks[place].disk(), place);
  Chore<> ready = as(Setback::kRefused, co_await disk.connect());
  if (ready) ready = co_await examine(disk, label);
  // An earlier repair may have writes on their way, its headers among them.
  if (ready) ready = as(Setback::kUnavailable, co_await disk.drain());
  if (ready) ready = co_await examine(disk, label);
  if (!ready) co_return ready;

  Marks marks = roster.board().marks();
  marks.lost[place] = std::max(marks.lost[place], marks.healed[place]) + 1;
  marks.copies[place] = label.copy;
  roster.board().post(marks);
  ExtentBuilder marked(cluster.id, cluster.layout.marks());
  encode_marks(marks, marked);

  Result<> result = co_await disk.write(encode_fresh_hosts(cluster));
  if (result) result = co_await disk.write(marked.finish());
  if (result) result = co_await disk.write(encode_headers(label));
  disks[place].ping();
  co_return as(Setback::kUnavailable, std::move(result));
}

}  // namespace tenure
