// The input is XORed over a sound header and over a blank sector, and given a good checksum.
// Whatever a decoder makes of it must be within the limits, and must survive encoding.

#include <algorithm>
#include <cstdlib>

#include "protocol/layout/cell.h"
#include "protocol/layout/entry.h"
#include "protocol/layout/header.h"
#include "protocol/layout/notices.h"
#include "protocol/layout/page.h"
#include "protocol/layout/record.h"
#include "protocol/layout/reseal.h"

namespace tenure {
namespace {

void demand(bool condition) {
  if (!condition) std::abort();
}

Bytes altered(Bytes sectors, std::span<const uint8_t> input) {
  for (size_t i = 0; i < std::min(input.size(), kPayloadBytes); ++i) {
    sectors[kFrameBytes + i] ^= input[i];
  }
  std::ranges::copy(*reseal(sector_at(sectors, 0), 0, Layout::kHeaders.first), sectors.begin());
  return sectors;
}

void check_header(const Bytes& sectors) {
  const Label label = decode_headers(sectors);
  if (label.kind != Label::Kind::kTenure) return;
  const Cluster& cluster = label.cluster;
  demand(label.place < kMaxDisks && cluster.disks <= kMaxDisks);
  demand(cluster.layout.host_ids <= kMaxHostIds && cluster.timers.expiry < cluster.timers.fence);
  demand(decode_headers(*encode_headers(label).data) == label);
}

template <typename Decode, typename Encode>
void check_round_trip(SectorView sector, Decode decode, Encode encode) {
  const auto again = [&](SectorView from) {
    ExtentBuilder out(0, 0);
    encode(decode(from), out);
    return *out.finish().data;
  };
  const Bytes once = again(sector);
  demand(again(sector_at(once, 0)) == once);
}

std::vector<Entry> entries_of(SectorView sector) {
  std::vector<Entry> entries;
  decode_entries(sector, entries);
  return entries;
}

void encode_entries(const std::vector<Entry>& entries, ExtentBuilder& out) {
  begin_entry_sector({}, 0, entries.size(), out);
  for (const Entry& entry : entries) encode_entry(entry, out);
}

}  // namespace
}  // namespace tenure

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tenure;
  const Cluster cluster{1, 3, *Timers::profile("default"), {10}};
  check_header(altered(*encode_headers(cluster, 1).data, {data, size}));

  const Bytes bytes = altered(Bytes(kSectorBytes), {data, size});
  const SectorView sector = sector_at(bytes, 0);
  demand(is_intact(sector, 0, Layout::kHeaders.first));
  demand(decode_page(sector).slots.size() <= Page::kMostSlots);
  demand(decode_record(sector).area_sectors <= Layout::kAreaSectors);
  check_round_trip(sector, decode_record, encode_record);
  check_round_trip(sector, decode_notices, encode_notices);
  check_round_trip(sector, decode_flag, encode_flag);
  check_round_trip(sector, decode_note, encode_note);
  check_round_trip(sector, decode_table_note, encode_table_note);
  check_round_trip(sector, decode_marks, encode_marks);
  check_round_trip(sector, entries_of, encode_entries);
  return 0;
}
