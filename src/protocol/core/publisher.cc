#include "protocol/core/publisher.h"

#include "protocol/io/ranges.h"

namespace tenure {
namespace {

uint64_t age_of(const Extent& extent, const Record& record) {
  return record.stamp.version - extent.stamp().version;
}

bool can_be_named(const Extent& extent, const Record& record) {
  return extent.data && age_of(extent, record) <= Record::kGreatestAge;
}

// Sector by sector, as a slot says which one has its entry.
std::vector<std::vector<Entry>> entries_of(const Extent& stripe, const Filter* later = nullptr) {
  std::vector<std::vector<Entry>> sectors(range_of(stripe).count);
  for (size_t index = 0; index < sectors.size(); ++index)
    decode_entries(sector_at(*stripe.data, index), sectors[index], later);
  return sectors;
}

}  // namespace

void Publisher::start_with_blank_pages() {
  blank_.set();
  spell_.has_every_page = true;
  unpaged_ = false;
}

std::vector<Extent> Publisher::publish(Ledger& ledger, Record& record, size_t most_pages) {
  const Ledger::Edits edits = ledger.take_unpublished();
  record.area_sectors = ledger.sectors_in_use();
  record.changes = ledger.changes();
  record.floor = ledger.floor();
  ledger.add_watches_to(record.filter);
  update_pages(ledger, edits.rows, most_pages, record);
  update_stripes(ledger, edits.sectors, record);

  ExtentBuilder out(cluster_, layout_.record(id_));
  encode_record(record, out);
  std::vector<Extent> extents{out.finish()};
  for (const Extent& page : pages_) {
    if (page.data) extents.push_back(page);
  }
  for (const Stripe& stripe : stripes_) extents.push_back(stripe.extent);
  return extents;
}

void Publisher::update_pages(const Ledger& ledger, Rows changed, size_t most, Record& record) {
  // A host that hovers at the threshold must not write all its pages each time that it crosses it.
  keeps_pages_ =
      layout_.has_cache() || ledger.size() >= kEntriesThatNeedPages * (keeps_pages_ ? 3 : 4) / 4;
  // A page must have a slot for each name of its row that the filter stands for.
  const bool has_pages =
      !holds_back_ && keeps_pages_ && (!record.inherited || ledger.lists_bequests());
  owes_pages_ = false;
  blank_ &= ~changed;
  bool has_every_page = has_pages && layout_.has_cache();
  for (size_t row = 0; row < Layout::kRows; ++row) {
    Extent& page = pages_[row];
    if (!has_pages || changed[row] || !can_be_named(page, record)) page = {};
    const bool is_due =
        has_pages && !page.data && !blank_[row] && ledger.slots(row).size() <= Page::kMostSlots;
    owes_pages_ |= is_due && most == 0;
    if (is_due && most > 0) {
      --most;
      ExtentBuilder out(cluster_, layout_.page(id_, row));
      encode_page({record.stamp, record.floor, ledger.slots(row)}, out);
      page = out.finish();
    }
    record.page_ages[row] = page.data ? 1 + age_of(page, record) : 0;
    has_every_page &= page.data || blank_[row];
  }
  if (has_every_page != spell_.has_every_page) spell_ = {record.stamp.version, has_every_page};
  record.unpaged = unpaged_ |= !has_every_page;
}

void Publisher::update_stripes(const Ledger& ledger, const Ledger::Sectors& changed,
                               Record& record) {
  const SectorNo area = layout_.area(id_);
  std::vector<std::pair<size_t, Extent>> drafts;
  size_t count = 0;
  for (Range rest{area, record.area_sectors}; rest.count > 0; ++count) {
    const Range range = rest.take(record.stripe_sectors());
    Stripe& stripe = count < stripes_.size() ? stripes_[count] : stripes_.emplace_back();
    if (!can_be_named(stripe.extent, record) || range_of(stripe.extent) != range) stripe = {};
    bool stays = stripe.extent.data && !stripe.lags;
    for (SectorNo sector = range.first; sector < range.end(); ++sector)
      stays = stays && !changed[sector - area];
    if (!stays) {
      ExtentBuilder out(cluster_, range.first);
      stripe.filter = {};
      for (SectorNo sector = range.first; sector < range.end(); ++sector) {
        ledger.compose_sector(sector - area, record.stamp, out);
        ledger.add_sector_to(stripe.filter, sector - area);
      }
      drafts.emplace_back(count, out.finish());
    }
    record.filter |= stripe.filter;
  }
  stripes_.resize(count);

  // With a cache, it is the count of requests that limits a fleet. Without, it is their size.
  record.area_lags = false;
  for (auto& [index, draft] : drafts) {
    Stripe& stripe = stripes_[index];
    stripe.lags = layout_.has_cache() && stripe.extent.data &&
                  entries_of(stripe.extent, &record.filter) == entries_of(draft);
    if (!stripe.lags) stripe.extent = std::move(draft);
    record.area_lags |= stripe.lags;
  }
  record.stripe_ages = {};
  for (size_t index = 0; index < count; ++index)
    record.stripe_ages[index] = age_of(stripes_[index].extent, record);
}

}  // namespace tenure
