#pragma once

#include <span>
#include <string>
#include <vector>

#include "client/name_table.h"
#include "tenure/types.h"
#include "wire/messages.h"

namespace tenure {

// What a release ends. One name can stand for an offer and a grant, at once or in turn.
enum class Ends : uint8_t { kOfferFirst, kGrantFirst, kOfferOnly };

// The leases that the caller has been told of. The daemon cannot tell these from grants that are
// still on their way, so the library checks releases and offers itself.
class Holdings {
 public:
  void reserve(size_t more) { leases_.reserve(more); }
  void add(std::string_view name, const wire::Packed::Item& asked);
  // These make the request and forget the leases, or refuse and change nothing.
  Expected<wire::Release> release(std::span<const std::string_view> leases, Writes writes,
                                  Ends ends = Ends::kOfferFirst);
  Expected<wire::Offer> offer(std::vector<std::string> leases);

  bool holds_any() const { return grants_ > 0; }
  // A name comes once for each grant.
  std::vector<std::string> held() const;

  // The daemon, asked at `asked`, has said that this much is left until its host's expiry.
  void note_expiry(std::chrono::microseconds asked, uint64_t valid_us);
  std::chrono::microseconds time_left() const;

 private:
  struct Lease {
    uint32_t grants = 0;  // Several only if shared.
    bool shared = false;
    bool offered = false;
  };

  template <typename Names, typename Change>
  Expected<> change_all(const Names& names, Change change);
  void tidy();

  NameTable<Lease> leases_;
  size_t grants_ = 0;
  size_t offers_ = 0;
  std::chrono::microseconds sure_until_{};
};

}  // namespace tenure
