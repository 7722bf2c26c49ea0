#pragma once

// The leases that stand for an image, whoever asks: a guest, a command or a program.
//
// Its user has its *identity lease*, and shares that of each whole that it lies in, such as a
// volume's LUN. That keeps out a writer of the whole, and no user of another part.
//
// A sharer of the whole has such a share too, and must not run beside the writer of a part. So each
// kind also shares a *mark* of its own, and then makes sure that nobody has the other kind's. Of
// two that start at once, the later to get its mark sees the other's.
//
// A lease goes from shared to exclusive, or back, only by a release. For that moment a guest would
// run on an image that anybody could write. So each identity lease has a *gate*: another lease,
// which a guest holds while it changes the mode, and a writer while it takes the identity lease.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "images/storage.h"

namespace tenure {

// It starts the names of identity leases, and of libvirt's automatic ones.
inline constexpr std::string_view kLibvirtLeases = "__LIBVIRT__";

// It follows the path of an image that other hosts may reach.
inline constexpr std::string_view kHasNoIdentity =
    "it has no identity, such as a WWID, so nothing shows whether another host uses it. Give a "
    "drive a WWID, or use a logical volume on it. Name a file's folder under [image_names] in "
    "every "
    "host's tenure.toml, or call it \"local\" there";

// In hex, as libvirt names its automatic leases.
std::string md5_of(std::string_view text);

std::string lease_of_identity(std::string_view identity);
// That of its identity, and then those of its aliases. Empty if it has no identity.
std::vector<std::string> identity_leases(const Storage& storage);
// Marks and gates count too.
bool is_identity(std::string_view lease);

// For an identity lease: the mark of those that have a part to themselves, of its sharers, and of
// its readers.
std::string mark_of_parts(const std::string& lease);
std::string mark_of_sharers(const std::string& lease);
std::string mark_of_readers(const std::string& lease);
bool is_mark(const std::string& lease);
bool is_mark_of_sharers(const std::string& lease);
// Those that nobody may have beside that mark.
std::vector<std::string> rivals_of_mark(const std::string& mark);
std::string gate_of(const std::string& lease);

enum class ImageUse { kWritesAlone, kShares, kReadsDevice, kReadsFile };
// What its user shares, beside the identity lease: marks, and the leases of its wholes.
std::vector<std::string> shares_beside(const Storage& storage, ImageUse use);

// A holder publishes it as the lease's value, since other hosts can tell nothing from the name.
struct ImageLabel {
  std::string image;
  std::string guest;

  // Unset if that is some other value.
  static std::optional<ImageLabel> in(std::string_view lease, std::string_view value);
  // A long path loses its start.
  std::string as_value() const;
  // As in: image "/dev/sdb" of guest "vm-1"
  std::string describe() const;
  // The same, with the job of that lease unless it is an identity lease, as in: the gate of
  // image...
  std::string describe_lease(const std::string& lease) const;
};

}  // namespace tenure
