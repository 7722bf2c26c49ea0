#include "protocol/layout/notices.h"

#include <algorithm>
#include <numeric>
#include <tuple>

namespace tenure {

static_assert(Layout::kNoticesPerPage * (4 + 1 + 4 + 8) + 4 <= kPayloadBytes);

// In the byte of the drains, above the disks.
constexpr uint8_t kNamesAClaimant = 0x80;

bool Notice::has_the_verdict_of(const Notice& earlier) const {
  return earlier.retired == retired && (earlier.highest == highest || !names_a_claimant);
}

void Notice::merge(const Notice& other) {
  const Notice own = *this;
  retired = std::max(retired, other.retired);
  claimed = std::max(claimed, other.claimed);
  std::tie(highest, names_a_claimant) = std::max(std::pair(own.highest, own.names_a_claimant),
                                                 std::pair(other.highest, other.names_a_claimant));
  if (!has_the_verdict_of(own)) drained.reset();
  if (has_the_verdict_of(other)) drained |= other.drained;
}

uint8_t Marks::replacements() const { return std::reduce(copies.begin(), copies.end()) % 32; }

bool Marks::is_behind(uint8_t heard) const {
  const int lead = (heard + 32 - replacements()) % 32;
  return lead > 0 && lead < 16;
}

void Marks::merge(const Marks& other) {
  takeover_until = std::max(takeover_until, other.takeover_until);
  summons = std::max(summons, other.summons);
  level = std::max(level, other.level);
  for (size_t i = 0; i < spare.size(); ++i) spare[i] = std::max(spare[i], other.spare[i]);
  for (size_t place = 0; place < kMaxDisks; ++place) {
    lost[place] = std::max(lost[place], other.lost[place]);
    healed[place] = std::max(healed[place], other.healed[place]);
    copies[place] = std::max(copies[place], other.copies[place]);
    admitted[place] = std::max(admitted[place], other.admitted[place]);
  }
  for (size_t set = 0; set < compared.size(); ++set)
    compared[set] = std::max(compared[set], other.compared[set]);
}

void encode_marks(const Marks& marks, ExtentBuilder& out) {
  out.begin_sector();
  for (size_t place = 0; place < kMaxDisks; ++place)
    out.put(marks.lost[place]).put(marks.healed[place]);
  for (const uint32_t count : marks.compared) out.put(count);
  for (size_t place = 0; place < kMaxDisks; ++place)
    out.put(marks.copies[place]).put(marks.admitted[place]);
  out.put(marks.takeover_until).put(marks.summons);
  out.put(marks.level);
  for (const uint64_t word : marks.spare) out.put(word);
}

Marks decode_marks(SectorView sector) {
  FieldReader fields(sector);
  Marks marks;
  for (size_t place = 0; place < kMaxDisks; ++place) {
    marks.lost[place] = fields.get<uint32_t>();
    marks.healed[place] = fields.get<uint32_t>();
  }
  for (uint32_t& count : marks.compared) count = fields.get<uint32_t>();
  for (size_t place = 0; place < kMaxDisks; ++place) {
    marks.copies[place] = fields.get<uint32_t>();
    marks.admitted[place] = fields.get<uint32_t>();
  }
  marks.takeover_until = fields.get<Generation>();
  marks.summons = fields.get<Generation>();
  marks.level = fields.get<uint8_t>();
  for (uint64_t& word : marks.spare) word = fields.get<uint64_t>();
  return marks;
}

void encode_notices(const NoticePage& page, ExtentBuilder& out) {
  out.begin_sector();
  for (const Notice& notice : page) {
    const uint8_t flag = notice.names_a_claimant ? kNamesAClaimant : 0;
    out.put(notice.retired).put<uint8_t>(notice.drained.to_ulong() | flag);
    out.put(notice.claimed).put(notice.highest);
  }
}

static NoticePage read_notices(FieldReader& fields) {
  NoticePage page;
  for (Notice& notice : page) {
    const auto retired = fields.get<Epoch>();
    const auto drained = fields.get<uint8_t>();
    notice = {retired, drained, fields.get<Epoch>(), fields.get<Generation>(),
              (drained & kNamesAClaimant) != 0};
  }
  return page;
}

NoticePage decode_notices(SectorView sector) {
  FieldReader fields(sector);
  return read_notices(fields);
}

void encode_deepest_queue(uint32_t depth, ExtentBuilder& out) { out.put(depth); }

uint32_t decode_deepest_queue(SectorView notices) {
  FieldReader fields(notices);
  read_notices(fields);
  return fields.get<uint32_t>();
}

}  // namespace tenure
