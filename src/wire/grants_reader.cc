#include "wire/grants_reader.h"

#include <msgpack.hpp>

namespace tenure::wire {
namespace {

// Accepts the tokens of [id, valid_us, [[index, generation, nil]...]], and stops at any other.
// NOLINTBEGIN(bugprone-derived-method-shadowing-base-method): msgpack's visitors work that way.
class GrantsVisitor : public msgpack::null_visitor {
 public:
  explicit GrantsVisitor(Decisions& reply) : reply_(reply) {}

  bool start_array(uint32_t size) {
    if (next_ == kList && size <= kMaxLeasesPerCall) {
      reply_.decisions.reserve(expected_ = size);
      return step(kDecision);
    }
    if (size != 3) return false;
    return next_ == kMessage ? step(kId) : next_ == kDecision && step(kIndex);
  }

  bool visit_positive_integer(uint64_t number) {
    switch (next_) {
      case kId:
        reply_.id = number;
        return step(kValid);
      case kValid:
        reply_.valid_us = number;
        return step(kList);
      case kIndex:
        reply_.decisions.emplace_back().index = number;
        return number <= UINT32_MAX && step(kGeneration);
      case kGeneration:
        reply_.decisions.back().generation = number;
        return step(kError);
      default:
        return false;
    }
  }

  bool visit_nil() { return next_ == kError && step(kDecision); }

  static bool visit_boolean(bool) { return false; }
  static bool visit_negative_integer(int64_t) { return false; }
  static bool visit_float32(float) { return false; }
  static bool visit_float64(double) { return false; }
  static bool visit_str(const char*, uint32_t) { return false; }
  static bool visit_bin(const char*, uint32_t) { return false; }
  static bool visit_ext(const char*, uint32_t) { return false; }
  static bool start_map(uint32_t) { return false; }

  bool complete() const { return next_ == kDecision && reply_.decisions.size() == expected_; }

 private:
  enum Token : uint8_t { kMessage, kId, kValid, kList, kDecision, kIndex, kGeneration, kError };

  bool step(Token next) {
    next_ = next;
    return true;
  }

  Decisions& reply_;
  Token next_ = kMessage;
  size_t expected_ = 0;
};
// NOLINTEND(bugprone-derived-method-shadowing-base-method)

}  // namespace

std::optional<Decisions> read_grants(std::string_view fields) {
  Decisions reply;
  GrantsVisitor visitor(reply);
  size_t end = 0;
  const bool parsed = msgpack::parse(fields.data(), fields.size(), end, visitor);
  if (!parsed || end != fields.size() || !visitor.complete()) return std::nullopt;
  return reply;
}

}  // namespace tenure::wire
