#pragma once

#include <concepts>
#include <cstddef>
#include <cstdint>

namespace tenure::disk {

template <std::unsigned_integral T>
T load_big_endian(const uint8_t* from) {
  T value = 0;
  for (size_t i = 0; i < sizeof(T); ++i) value = (value << 8) | from[i];
  return value;
}

// Writes each value at its own width, and returns the place after the last.
template <typename Output, std::unsigned_integral... T>
Output store_big_endian(Output to, T... values) {
  const auto store = [&](auto value) {
    for (size_t i = sizeof(value); i-- > 0;) *to++ = static_cast<uint8_t>(value >> (8 * i));
  };
  (store(values), ...);
  return to;
}

}  // namespace tenure::disk
