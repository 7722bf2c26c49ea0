#include "protocol/io/other_data.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <numeric>

#include "protocol/io/porch.h"
#include "protocol/layout/filler.h"
#include "protocol/layout/filter.h"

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

// It differs from something that we may have left there in too few bytes to be a signature.
bool is_scratched(const Bytes& start, SectorNo address) {
  constexpr int kShortestSignature = 4;
  const auto is_near = [sector = sector_at(start, address)](SectorView ours) {
    return std::inner_product(sector.begin(), sector.end(), ours.begin(), 0, std::plus(),
                              std::not_equal_to()) < kShortestSignature;
  };
  if (Layout::kSignpost.contains(address)) {
    const Signpost signpost = decode_signpost(start);
    return is_near(sector_at(*encode_signpost(signpost.mended_at, signpost.version).data, address));
  }
  const auto is_near_trace = [&](uint64_t run) {
    return is_near(sector_at(*Porch::trace(address, run).data, 0));
  };
  // A run of `format` leaves its number in neighbouring sectors.
  const SectorNo end = std::min<SectorNo>(address + 2, start.size() / kSectorBytes);
  for (SectorNo other = address - 1; other < end; ++other) {
    if (is_near_trace(stamp_of(sector_at(start, other)).version)) return true;
  }
  return is_near_trace(0) || is_near(std::array<uint8_t, kSectorBytes>{});
}

// Every superblock has padding. Data that has none, such as a cipher's, takes more than a sector.
bool is_noise(SectorView sector) {
  constexpr int kShortestPadding = 8;
  return std::ranges::search_n(sector, kShortestPadding, 0).empty() &&
         std::ranges::count(sector, kForeignByte) != kSectorBytes;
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
  const bool ours = signpost.kind == Signpost::Kind::kOurs;
  const bool posted = ours || signpost.kind == Signpost::Kind::kVersion1;
  const SectorNo end = std::min<SectorNo>(kSignatures.end(), start.size() / kSectorBytes);
  std::map<ClusterId, std::vector<SectorNo>> writers;
  for (SectorNo address = 0; address < end; ++address) {
    const SectorView sector = sector_at(start, address);
    if (!is_signpost(start, address) && !is_unused(sector) && !is_unreadable(sector) &&
        !Porch::is_trace(sector, address) && !is_probe(sector) &&
        !(ours && is_scratched(start, address)))
      writers[cluster_of(sector, address)].push_back(address);
  }
  if (ours && writers.size() == 1) {
    const SectorNo address = writers.begin()->second.front();
    if (!Layout::kSignpost.contains(address) && is_noise(sector_at(start, address))) return false;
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
