#pragma once

#include <cstdint>
#include <memory>
#include <span>

namespace tenure::disk {

inline constexpr uint32_t kMaxRequestBytes = 32 << 20;

// NBD's error numbers.
enum class IoError : uint32_t { kNone = 0, kIo = 5, kInvalid = 22, kNoSpace = 28 };

struct Request {
  enum class Kind { kRead, kWrite, kFlush };

  Kind kind = Kind::kFlush;
  uint64_t cookie = 0;
  uint64_t offset = 0;
  uint32_t length = 0;
  IoError error = IoError::kNone;   // Set from the start if the request is to be refused.
  std::unique_ptr<uint8_t[]> data;  // A read has none until it is served.

  void allocate() { data = std::make_unique_for_overwrite<uint8_t[]>(length); }
  std::span<uint8_t> bytes() const { return {data.get(), data ? length : 0}; }
};

}  // namespace tenure::disk
