#include "protocol/layout/notices.h"

#include <xxhash.h>

#include <algorithm>
#include <numeric>
#include <tuple>

namespace tenure {

static_assert(Layout::kNoticesPerPage * (4 + 1 + 4 + 8 + 4 + 4) + 4 <= kPayloadBytes);

// These share a byte with the drained disks.
constexpr uint8_t kLaggard = 0x80;
constexpr uint8_t kNamesEveryHost = 0x40;
constexpr uint8_t kSawEveryGrant = 0x20;

bool Notice::has_verdict_on(const Record& record) const {
  const Incarnation host = record.stamp.incarnation();
  return has_verdict_on(host) &&
         (host.is_blind() || named == host.salt || !names_every_host ||
          (stranded.salt == host.salt && host.salt != 0) || host.epoch == 0 || record.left);
}

Notice Notice::next_verdict(Epoch epoch) const {
  if (epoch > retired) return {.retired = epoch, .named = named, .names_every_host = true};
  return {.retired = retired,
          .named = named,
          .round = static_cast<uint8_t>(round + 1),
          .names_every_host = names_every_host,
          .saw_every_grant = saw_every_grant};
}

bool Notice::has_the_verdict_of(const Notice& earlier) const {
  return earlier.retired == retired && earlier.round == round && earlier.named == named;
}

void Notice::merge(const Notice& other) {
  const Notice own = *this;
  std::tie(retired, round, named) = std::max(std::tie(own.retired, own.round, own.named),
                                             std::tie(other.retired, other.round, other.named));
  claimed = std::max(claimed, other.claimed);
  highest = std::max(highest, other.highest);
  stranded = std::max(stranded, other.stranded);
  laggard = laggard || other.laggard;
  names_every_host = (has_the_verdict_of(own) && own.names_every_host) ||
                     (has_the_verdict_of(other) && other.names_every_host);
  saw_every_grant = (has_the_verdict_of(own) && own.saw_every_grant) ||
                    (has_the_verdict_of(other) && other.saw_every_grant);
  if (!has_the_verdict_of(own)) drained.reset();
  if (has_the_verdict_of(other)) drained |= other.drained;
}

uint8_t Marks::replacements() const { return std::reduce(copies.begin(), copies.end()) % 32; }

bool Marks::is_behind(uint8_t heard) const {
  const int lead = (heard + 32 - replacements()) % 32;
  return lead > 0 && lead < 16;
}

static uint64_t lun_name(uint32_t copy, std::string_view wwid) {
  return uint64_t{copy} << 32 | static_cast<uint32_t>(XXH3_64bits(wwid.data(), wwid.size()));
}

void Marks::name_lun(size_t place, std::string_view wwid) {
  luns[place] = lun_name(copies[place], wwid);
}

bool Marks::names_lun(size_t place, std::string_view wwid) const {
  return luns[place] == lun_name(copies[place], wwid);
}

bool Marks::names_another_lun(size_t place, std::string_view wwid) const {
  return luns[place] != 0 && luns[place] >> 32 == copies[place] && !names_lun(place, wwid);
}

void Marks::merge(const Marks& other) {
  takeover_until = std::max(takeover_until, other.takeover_until);
  summons = std::max(summons, other.summons);
  no_leave = std::max(no_leave, other.no_leave);
  if (other.checker.date > checker.date) checker = other.checker;
  pioneer = std::max(pioneer, other.pioneer);
  level = std::max(level, other.level);
  setting = std::max(setting, other.setting);
  limit = limit.with(other.limit);
  order = std::max(order, other.order);
  auditor = std::max(auditor, other.auditor);
  if (other.step.follows(step)) step = other.step;
  for (size_t i = 0; i < spare.size(); ++i) spare[i] = std::max(spare[i], other.spare[i]);
  for (size_t place = 0; place < kMaxDisks; ++place) {
    lost[place] = std::max(lost[place], other.lost[place]);
    healed[place] = std::max(healed[place], other.healed[place]);
    copies[place] = std::max(copies[place], other.copies[place]);
    admitted[place] = std::max(admitted[place], other.admitted[place]);
    luns[place] = std::max(luns[place], other.luns[place]);
    skipped[place] = std::max(skipped[place], other.skipped[place]);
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
  for (const Generation date : marks.skipped) out.put(date);
  out.put(marks.checker.date).put_disks(marks.checker.disks);
  encode_limit(marks.limit, out);
  for (const uint64_t word : marks.spare) out.put(word);
  out.put(marks.pioneer);
  for (const uint64_t lun : marks.luns) out.put(lun);
  encode_setting(marks.setting, out);
  const auto& [lapses, id, host] = marks.order;
  out.put(lapses).put(id).put(host.epoch).put(host.salt);
  out.put(marks.auditor.date).put(marks.auditor.id).put(marks.no_leave);
  encode_step(marks.step, out);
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
  for (Generation& date : marks.skipped) date = fields.get<Generation>();
  marks.checker = {fields.get<Generation>(), fields.get_disks()};
  marks.limit = decode_limit(fields);
  for (uint64_t& word : marks.spare) word = fields.get<uint64_t>();
  marks.pioneer = fields.get<uint64_t>();
  for (uint64_t& lun : marks.luns) lun = fields.get<uint64_t>();
  marks.setting = decode_setting(fields);
  marks.order = {fields.get<Generation>(),
                 fields.get<HostId>(),
                 {fields.get<Epoch>(), fields.get<uint32_t>()}};
  marks.auditor = {fields.get<Generation>(), fields.get<HostId>()};
  marks.no_leave = fields.get<Generation>();
  marks.step = decode_step(fields);
  return marks;
}

void encode_notices(const NoticePage& page, ExtentBuilder& out) {
  out.begin_sector();
  for (const Notice& notice : page) {
    out.put(notice.retired)
        .put<uint8_t>(notice.drained.to_ulong() | (notice.laggard ? kLaggard : 0) |
                      (notice.names_every_host ? kNamesEveryHost : 0) |
                      (notice.saw_every_grant ? kSawEveryGrant : 0));
    out.put(notice.claimed).put(notice.highest);
    out.put(notice.named << 8 | notice.round)
        .put(notice.stranded.salt << 8 | notice.stranded.count);
  }
}

static NoticePage read_notices(FieldReader& fields) {
  NoticePage page;
  for (Notice& notice : page) {
    const auto retired = fields.get<Epoch>();
    const auto bits = fields.get<uint8_t>();
    notice = {retired, bits, fields.get<Epoch>(), fields.get<Generation>()};
    notice.laggard = (bits & kLaggard) != 0;
    notice.names_every_host = (bits & kNamesEveryHost) != 0;
    notice.saw_every_grant = (bits & kSawEveryGrant) != 0;
    const auto verdict = fields.get<uint32_t>();
    notice.named = verdict >> 8;
    notice.round = static_cast<uint8_t>(verdict);
    const auto stranded = fields.get<uint32_t>();
    notice.stranded = {static_cast<uint8_t>(stranded), stranded >> 8};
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
