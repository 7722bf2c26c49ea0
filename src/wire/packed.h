#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tenure/types.h"

namespace tenure::wire {

// A LeaseRequest that owns nothing.
struct LeaseView {
  std::string_view name;
  std::optional<std::span<const uint32_t>> image_disks;
  uint64_t presents = 0;
  bool shared = false;
  std::string_view value;
  std::string_view image;
  bool nested_lvm = false;  // It goes with the image's Location.
};

// A call's list of leases or of names, as it goes on the wire. A client packs its caller's list
// straight into this, which spares it two allocations for each lease.
class Packed {
 public:
  struct Item {
    uint32_t name_at = 0;
    uint32_t name_size = 0;
    bool shared = false;
    uint64_t presents = 0;
    uint32_t image_at = 0;
    uint32_t image_size = 0;
    bool nested_lvm = false;
  };

  explicit Packed(size_t expected);
  explicit Packed(const std::vector<LeaseRequest>& leases);

  void add(const LeaseView& lease);
  // One of the leases that `other` has.
  void add(const Packed& other, size_t index);
  void add_name(std::string_view name);

  size_t size() const { return items_.size(); }
  const Item& item(size_t index) const { return items_[index]; }
  // A lease that has only an image goes by its path.
  std::string_view name(size_t index) const {
    return {bytes_.data() + items_[index].name_at, items_[index].name_size};
  }
  std::string_view image(size_t index) const {
    return {bytes_.data() + items_[index].image_at, items_[index].image_size};
  }
  // The elements, without the array's own header.
  std::string_view bytes() const { return {bytes_.data(), used_}; }

 private:
  struct Writer;
  Writer make_room(size_t bytes);

  std::vector<Item> items_;
  std::string bytes_;
  size_t used_ = 0;
};

}  // namespace tenure::wire
