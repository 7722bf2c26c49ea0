#include "protocol/layout/cordon_list.h"

#include "protocol/layout/filler.h"
#include "protocol/layout/filter.h"

namespace tenure {

SectorNo CordonList::sector_of(std::string_view host) {
  return Layout::kCordons.first + LeaseKey::of(host).high % Layout::kCordons.count;
}

bool CordonList::has(std::string_view host) const {
  return buckets_[index_of(sector_of(host))].hosts.contains(LeaseKey::of(host).low);
}

bool CordonList::set(std::string_view host, bool cordoned, Generation version) {
  Bucket& bucket = buckets_[index_of(sector_of(host))];
  std::set<uint64_t> hosts = bucket.hosts;
  hosts.erase(LeaseKey::of(host).low);
  if (cordoned) hosts.insert(LeaseKey::of(host).low);
  if (1 + hosts.size() * sizeof(uint64_t) > kPayloadBytes) return false;
  bucket = {version, std::move(hosts)};
  return true;
}

std::optional<Generation> CordonList::absorb(SectorNo sector, SectorView copy) {
  if (is_filler(copy)) return 0;
  if (!is_intact(copy, origin_, sector)) return std::nullopt;
  if (Bucket& bucket = buckets_[index_of(sector)]; stamp_of(copy).version > bucket.version) {
    bucket = {stamp_of(copy).version};
    FieldReader fields(copy);
    for (auto left = fields.get<uint8_t>(); left > 0; --left)
      bucket.hosts.insert(fields.get<uint64_t>());
  }
  return stamp_of(copy).version;
}

Extent CordonList::encode(SectorNo sector) const {
  const Bucket& bucket = buckets_[index_of(sector)];
  ExtentBuilder out(origin_, sector);
  out.begin_sector({0, bucket.version}).put<uint8_t>(bucket.hosts.size());
  for (const uint64_t host : bucket.hosts) out.put(host);
  return out.finish();
}

}  // namespace tenure
