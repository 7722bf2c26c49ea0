#pragma once

#include <array>
#include <optional>
#include <string>

#include "protocol/layout/filter.h"
#include "protocol/layout/layout.h"
#include "protocol/layout/sector.h"
#include "protocol/layout/timer_setting.h"

namespace tenure {

// What the holder of a host ID says of itself and of its area. Nobody else writes it.
//
// A version writes only the pages that changed, and the *stripes* of the area that did. So the
// record names the version of each, by its *age*: how many versions ago it was written. A copy that
// is older than that has been lost or has yet to land, and no reader believes it.
struct Record {
  static constexpr size_t kStripes = 32;
  static constexpr uint8_t kGreatestAge = 254;

  // A stripe is one sector until the area has more than kStripes.
  uint32_t stripe_sectors() const;
  // Of a sector that is in use, counted from the start of the area.
  Stamp area_stamp(size_t sector) const;
  // Unset if only the area lists that row's names: see Publisher.
  std::optional<Stamp> page_stamp(size_t row) const {
    if (page_ages[row] == 0) return std::nullopt;
    return Stamp{stamp.epoch, stamp.version + 1 - page_ages[row]};
  }
  bool has_pages() const { return page_ages != decltype(page_ages){}; }

  Stamp stamp;
  uint32_t renewal = 0;  // The disks store at most 65,535.
  bool left = false;
  // The filter also covers earlier holders of the ID, which some disk has yet to drain.
  bool inherited = false;
  // Some entry may have no slot that a flag has announced, so every ballot reads this record.
  bool unpaged = false;
  // Some sector that it names lacks a change that the filter shows: see decode_entries.
  bool area_lags = false;
  bool misses_a_disk = false;  // The host could not write to some disk then.
  // Some disk does not vote for its host. There is no room for the step, which its pulses have.
  bool counts_fewer_disks = false;
  uint8_t replacements = 0;  // Marks::replacements, as far as the host has heard.
  uint16_t area_sectors = 0;
  uint32_t changes = 0;  // Counts changes to the area, so that waiters can ignore renewals.
  Generation floor = 0;  // At least every generation that the ID has held and the filter lacks.
  // At least every generation that the ID has written. Each write raises it.
  Generation highest = 0;
  Generation renewed = 0;  // The generation clock at the renewal.
  Tenths fence{};          // Of that renewal's span.
  // At most the deadline() of an earlier version, which a majority acknowledged, and of any since.
  Generation vouched = 0;
  // Set once its host has heard a ResetOrder, and then nothing is vouched for. The verdict may come
  // early, so this says for how much longer a host that tried for an earlier epoch can be running.
  std::optional<Tenths> ordered;
  std::array<uint8_t, kStripes> stripe_ages{};
  std::array<uint8_t, Layout::kRows> page_ages{};  // One more than each, or 0 for no page.
  Filter filter;
  std::string host_name;
  TimerSetting setting;

  // By the generation clock, no verdict on its host comes before this.
  Generation deadline() const { return renewed + Duration(fence).count(); }
};

void encode_record(const Record& record, ExtentBuilder& out);
Record decode_record(SectorView sector);

}  // namespace tenure
