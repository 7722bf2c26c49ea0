#include "protocol/storage/other_data.h"

#include <algorithm>
#include <cstring>
#include <map>

#include "protocol/layout/filler.h"
#include "protocol/layout/filter.h"
#include "protocol/storage/porch.h"

namespace tenure {
namespace {

constexpr uint64_t unscramble(uint64_t x) {
  x = (x ^ (x >> 31) ^ (x >> 62)) * 0x319642b2d24d8ec3;
  x = (x ^ (x >> 27) ^ (x >> 54)) * 0x96de1b173f119089;
  return x ^ (x >> 30) ^ (x >> 60);
}
static_assert(unscramble(scramble(0x0123456789abcdef)) == 0x0123456789abcdef);

// See make_probes.
bool is_probe(SectorView sector) {
  std::array<uint64_t, 2> words{};
  std::memcpy(words.data(), sector.data(), sizeof words);
  return words[1] == scramble(unscramble(words[0]) + 1);
}

// Superblocks begin a block of 4 KiB. So may an area of format 1, but with a stamp that is small.
bool may_be_a_superblock(SectorView sector, SectorNo address) {
  const Stamp stamp = stamp_of(sector);
  const bool stamped = stamp.epoch - 1 < (1U << 16) && stamp.version - 1 < (uint64_t{1} << 32);
  return (address % (4096 / kSectorBytes) == 0 && !stamped) ||
         Layout::kSignpost.contains(address) ||
         std::ranges::count(sector, kForeignByte) == kSectorBytes;
}

}  // namespace

// Format 1 has its header there, and may have a bad copy of it.
bool is_signpost(const Bytes& start, SectorNo address) {
  return Layout::kSignpost.contains(address) &&
         (is_intact(sector_at(start, address), 0, address) ||
          decode_signpost(start).kind == Signpost::Kind::kVersion1);
}

// A disk that had format 1 keeps that format's tables here, and the probes of its upgrade. Any
// sector is intact for one cluster ID, but two are for the same one only if we wrote them.
// Among those tables, a lone one may also be damaged, or be from an earlier revision.
bool starts_with_other_data(const Bytes& start) {
  const Signpost signpost = decode_signpost(start);
  const bool posted =
      signpost.kind == Signpost::Kind::kOurs || signpost.kind == Signpost::Kind::kVersion1;
  const SectorNo end = std::min<SectorNo>(kSignatures.end(), start.size() / kSectorBytes);
  std::map<ClusterId, std::vector<SectorNo>> writers;
  for (SectorNo address = 0; address < end; ++address) {
    const SectorView sector = sector_at(start, address);
    if (!is_signpost(start, address) && !is_unused(sector) && !is_unreadable(sector) &&
        !Porch::is_trace(sector, address) && !is_probe(sector))
      writers[cluster_of(sector, address)].push_back(address);
  }
  const auto is_lone = [](const auto& writer) { return writer.second.size() == 1; };
  const bool has_tables =
      posted && signpost.mended_at == 0 && !std::ranges::all_of(writers, is_lone);
  return std::ranges::any_of(writers, [&](const auto& writer) {
    const SectorNo address = writer.second.front();
    return is_lone(writer) &&
           (!has_tables || may_be_a_superblock(sector_at(start, address), address));
  });
}

Label with_signatures(const Label& headers, const Bytes& start) {
  const Label label = with_signpost(headers, start);
  const bool used = label.kind == Label::Kind::kBlank && starts_with_other_data(start);
  return used ? Label{Label::Kind::kOtherData} : label;
}

}  // namespace tenure
