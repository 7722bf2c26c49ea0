#include "protocol/repair.h"

#include "protocol/storage/raw_disk.h"

namespace tenure {
namespace {

// Sectors of ours are no obstacle: an interrupted repair or a late write leaves them.
Task<Result<>> check_adoptable(RawDisk& disk, const Cluster& cluster) {
  const Result<Buffer> start = co_await disk.read_start(cluster.layout);
  if (!start) co_return tl::make_unexpected(start.error());
  const Label label = decode_headers(**start);
  if (label.kind == Label::Kind::kTenure) {
    co_return label.cluster == cluster
        ? disk.fault("is not empty: it is this cluster's disk {}", label.place)
        : disk.fault("belongs to another cluster");
  }
  for (SectorNo address = 0; address < (*start)->size() / kSectorBytes; ++address) {
    const SectorView sector = sector_at(**start, address);
    if (!is_blank(sector) && !is_intact(sector, cluster.id, address))
      co_return disk.fault("holds other data");
  }
  co_return disk.check_size(cluster.layout);
}

}  // namespace

Task<Result<>> adopt_blank_disk(Disks& disks, Roster& roster, size_t place) {
  const Cluster& cluster = disks.cluster();
  RawDisk disk(disks.scheduler(), disks[place].disk(), place);
  Result<> result = co_await disk.connect();
  if (result) result = co_await check_adoptable(disk, cluster);
  // An earlier repair may have writes on their way, its headers among them.
  if (result) result = co_await disk.drain();
  if (result) result = co_await check_adoptable(disk, cluster);
  if (!result) co_return result;

  Marks marks = roster.board().marks();
  marks.lost[place] = std::max(marks.lost[place], marks.healed[place]) + 1;
  roster.board().post(marks);
  ExtentBuilder marked(cluster.id, cluster.layout.marks());
  encode_marks(marks, marked);

  result = co_await disk.write(encode_fresh_hosts(cluster));
  if (result) result = co_await disk.write(marked.finish());
  if (result) result = co_await disk.write(encode_headers(cluster, place));
  disks[place].ping();
  co_return result;
}

}  // namespace tenure
