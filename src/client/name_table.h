#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace tenure {

// A map from names that lies in three flat blocks, so that a thousand names cost no allocation
// each, and few misses of the cache. It cannot erase one: sweep() builds it anew.
template <typename Value>
class NameTable {
 public:
  size_t size() const { return entries_.size(); }

  // These two may move every value.
  void reserve(size_t more) {
    if (2 * (size() + more) <= slots_.size()) return;
    slots_.assign(std::bit_ceil(2 * (size() + more)), 0);
    entries_.reserve(slots_.size() / 2);
    names_.reserve(slots_.size() / 2 * kUsualNameBytes);
    for (size_t i = 0; i < size(); ++i) slot_for(name_of(entries_[i]), entries_[i].hash) = i + 1;
  }
  Value& get(std::string_view name) {
    reserve(1);
    const uint32_t hash = hash_of(name);
    uint32_t& slot = slot_for(name, hash);
    if (slot != 0) return entries_[slot - 1].value;
    entries_.push_back(
        {hash, static_cast<uint32_t>(names_.size()), static_cast<uint32_t>(name.size())});
    names_ += name;
    slot = size();
    return entries_.back().value;
  }

  Value* find(std::string_view name) {
    const uint32_t slot = slots_.empty() ? 0 : slot_for(name, hash_of(name));
    return slot != 0 ? &entries_[slot - 1].value : nullptr;
  }

  template <typename Visit>
  void for_each(Visit visit) const {
    for (const Entry& entry : entries_) visit(name_of(entry), entry.value);
  }

  template <typename Keep>
  void sweep(Keep keep) {
    NameTable swept;
    for_each([&](std::string_view name, const Value& value) {
      if (keep(value)) swept.get(name) = value;
    });
    *this = std::move(swept);
  }

 private:
  static constexpr size_t kUsualNameBytes = 40;

  struct Entry {
    uint32_t hash = 0;
    uint32_t name_at = 0;
    uint32_t name_size = 0;
    Value value{};
  };

  static uint32_t hash_of(std::string_view name) { return XXH3_64bits(name.data(), name.size()); }
  std::string_view name_of(const Entry& entry) const {
    return {names_.data() + entry.name_at, entry.name_size};
  }

  // The name's slot, or the free one where it belongs.
  uint32_t& slot_for(std::string_view name, uint32_t hash) {
    for (size_t place = hash;; ++place) {
      uint32_t& slot = slots_[place & (slots_.size() - 1)];
      if (slot == 0 || (entries_[slot - 1].hash == hash && name_of(entries_[slot - 1]) == name))
        return slot;
    }
  }

  std::vector<uint32_t> slots_;  // An entry's place plus 1, or 0. At most half are taken.
  std::vector<Entry> entries_;
  std::string names_;
};

}  // namespace tenure
