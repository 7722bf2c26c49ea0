#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace tenure {

// A summary of the names that a host gives to images, which is small enough for its pulses: their
// count, a digest of them all, and a Bloom filter.
struct NameSet {
  using Bytes = std::array<uint8_t, 48>;

  static NameSet from_text(std::string_view text) {
    NameSet set;
    std::ranges::copy(text.substr(0, set.bytes.size()), set.bytes.begin());
    return set;
  }
  std::string as_text() const { return empty() ? "" : std::string(bytes.begin(), bytes.end()); }

  // Call it once for each name, with a hash of that.
  void add(uint64_t hash) {
    if (++bytes[0] == 0) ++bytes[1];
    for (size_t place = kDigest; place < kFilter; ++place)
      bytes[place] ^= static_cast<uint8_t>(hash >> 8 * place);
    for (int bit = 0; bit < kBitsOfAName; ++bit, hash /= kFilterBits)
      bytes[kFilter + hash % kFilterBits / 8] |= 1 << hash % 8;
  }

  size_t count() const { return bytes[0] + 256 * size_t{bytes[1]}; }
  bool empty() const { return *this == NameSet(); }
  // If this one has more names, it can wrongly be true: with 10, once in 5,000 times.
  bool includes(const NameSet& other) const {
    if (count() <= other.count()) return *this == other;
    return std::ranges::equal(filter(), other.filter(),
                              [](uint8_t own, uint8_t others) { return (others & ~own) == 0; });
  }

  bool operator==(const NameSet&) const = default;

  Bytes bytes{};

 private:
  static constexpr size_t kDigest = 2;
  static constexpr size_t kFilter = 8;
  static constexpr size_t kFilterBits = 8 * (sizeof(Bytes) - kFilter);
  static constexpr int kBitsOfAName = 4;

  std::span<const uint8_t> filter() const { return std::span(bytes).subspan(kFilter); }
};

}  // namespace tenure
