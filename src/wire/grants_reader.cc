#include "wire/grants_reader.h"

namespace tenure::wire {
namespace {

// MessagePack's first bytes.
constexpr uint8_t kShortArray = 0x90;  // Plus its size, up to 15.
constexpr uint8_t kNil = 0xc0;
constexpr uint8_t kUint8 = 0xcc;  // 16, 32 and 64 bits follow it.
constexpr uint8_t kArray16 = 0xdc;

// Once anything is not as expected, what it returns means nothing.
class Reader {
 public:
  explicit Reader(std::string_view bytes) : rest_(bytes) {}

  void expect(uint8_t wanted) { require(big_endian(1) == wanted); }
  void require(bool condition) { sound_ &= condition; }

  uint64_t number() {
    const uint64_t first = big_endian(1);
    if (first < 0x80) return first;
    require(first - kUint8 < 4);
    return big_endian(size_t{1} << ((first - kUint8) % 4));
  }

  size_t array_size() {
    const uint64_t first = big_endian(1);
    if (first == kArray16) return big_endian(2);
    require(first - kShortArray < 16);
    return first % 16;
  }

  bool sound() const { return sound_; }
  bool at_end() const { return rest_.empty(); }

 private:
  uint64_t big_endian(size_t bytes) {
    if (rest_.size() < bytes) {
      sound_ = false;
      return 0;
    }
    uint64_t value = 0;
    for (size_t i = 0; i < bytes; ++i) value = value << 8 | static_cast<uint8_t>(rest_[i]);
    rest_.remove_prefix(bytes);
    return value;
  }

  std::string_view rest_;
  bool sound_ = true;
};

}  // namespace

// [id, valid_us, [[index, generation, nil]...]]
std::optional<Decisions> read_grants(std::string_view fields) {
  Reader in(fields);
  in.expect(kShortArray + 3);
  Decisions reply{in.number(), in.number()};
  const size_t count = in.array_size();
  if (!in.sound() || count > kMaxLeasesPerCall) return std::nullopt;
  reply.decisions.resize(count);
  for (Decision& decision : reply.decisions) {
    in.expect(kShortArray + 3);
    const uint64_t index = in.number();
    in.require(index <= UINT32_MAX);
    decision.index = index;
    decision.generation = in.number();
    in.expect(kNil);
    if (!in.sound()) return std::nullopt;
  }
  if (!in.at_end()) return std::nullopt;
  return reply;
}

}  // namespace tenure::wire
