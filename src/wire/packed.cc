#include "wire/packed.h"

#include <cstring>
#include <msgpack.hpp>

namespace tenure::wire {
namespace {

// The most that MessagePack spends on a number, or on the header of a string or an array.
constexpr size_t kMostOverhead = 9;
constexpr size_t kUsualItemBytes = 48;

}  // namespace

// Writes into room that has been made already.
struct Packed::Writer {
  void write(const char* bytes, size_t size) {
    if (size > 0) std::memcpy(next, bytes, size);
    next += size;
  }
  char* next;
};

Packed::Packed(size_t expected) : bytes_(expected * kUsualItemBytes, '\0') {
  items_.reserve(expected);
}

Packed::Packed(const std::vector<LeaseRequest>& leases) : Packed(leases.size()) {
  for (const LeaseRequest& lease : leases)
    add({lease.name, lease.image_disks, lease.presents, lease.shared, lease.value, lease.image,
         lease.nested_lvm});
}

Packed::Writer Packed::make_room(size_t bytes) {
  if (used_ + bytes > bytes_.size()) bytes_.resize(used_ + bytes + bytes_.size() / 2);
  return {bytes_.data() + used_};
}

void Packed::add_name(std::string_view name) {
  Writer out = make_room(name.size() + kMostOverhead);
  msgpack::packer(out).pack_str(name.size()).pack_str_body(name.data(), name.size());
  used_ = out.next - bytes_.data();
  items_.push_back(
      {static_cast<uint32_t>(used_ - name.size()), static_cast<uint32_t>(name.size())});
}

// The fields are a LeaseRequest's, as in codec.cc. All but two may be left out.
void Packed::add(const LeaseView& lease) {
  const size_t disks = lease.image_disks ? lease.image_disks->size() : 0;
  Writer out = make_room(lease.name.size() + lease.value.size() + lease.image.size() +
                         (7 + disks) * kMostOverhead);
  msgpack::packer packer(out);
  const bool plain =
      lease.presents == 0 && !lease.shared && lease.value.empty() && lease.image.empty();
  packer.pack_array(plain ? 2 : 6).pack_str(lease.name.size());
  packer.pack_str_body(lease.name.data(), lease.name.size());
  items_.push_back({static_cast<uint32_t>(out.next - bytes_.data() - lease.name.size()),
                    static_cast<uint32_t>(lease.name.size()), lease.shared, lease.presents});
  lease.image_disks ? packer.pack_array(disks) : packer.pack_nil();
  for (size_t i = 0; i < disks; ++i) packer.pack_uint32((*lease.image_disks)[i]);
  if (!plain) packer.pack(lease.presents).pack(lease.shared).pack(lease.value).pack(lease.image);
  used_ = out.next - bytes_.data();
  items_.back().image_at = used_ - lease.image.size();
  items_.back().image_size = lease.image.size();
  items_.back().nested_lvm = lease.nested_lvm;
  if (!lease.name.empty() || lease.image.empty()) return;
  items_.back().name_at = items_.back().image_at;
  items_.back().name_size = items_.back().image_size;
}

// A lease's bytes end with its image's.
void Packed::add(const Packed& other, size_t index) {
  const auto end_of = [&](size_t place) {
    return other.items_[place].image_at + other.items_[place].image_size;
  };
  const size_t begin = index == 0 ? 0 : end_of(index - 1);
  const std::string_view bytes = other.bytes().substr(begin, end_of(index) - begin);
  make_room(bytes.size()).write(bytes.data(), bytes.size());
  Item& item = items_.emplace_back(other.items_[index]);
  item.name_at = item.name_at - begin + used_;
  item.image_at = item.image_at - begin + used_;
  used_ += bytes.size();
}

}  // namespace tenure::wire
