#pragma once

// A client's lease that names an image is a *bundle* of the node's leases. The first is the one
// whose generation the client gets: the lease of its name, or else the image's identity lease. The
// rest are its *companions*, which images/leases.h lists.

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "daemon/images/image_finder.h"
#include "protocol/together.h"

namespace tenure {

// One lease of a client's call.
struct WantedLease {
  enum class Naming : uint8_t {
    kLease,  // It has a name, which may be an image's path.
    kBoth,   // It has a name, and says which image it guards.
    kImage,  // It has only the image's path, which stands in for a name.
  };

  AcquireRequest request;  // With the name that the client knows it by.
  Naming naming = Naming::kLease;
  Location location;

  bool has_image() const {
    return naming == Naming::kImage || location.kind != Location::Kind::kOther ||
           !location.path.empty() || is_out_of_reach();
  }
  // As on a file server that is failing. A command may have rights that its client lacks.
  bool is_out_of_reach() const { return location.error != 0; }
};

// The node's leases for all the bundles of one call. Each is listed once.
struct BundlePlan {
  struct Part {
    AcquireRequest request;
    size_t wanted_by = 0;       // The first of the call's leases that needs it.
    Generation generation = 0;  // While it is held.
  };

  std::vector<Part> parts;
  std::vector<std::vector<size_t>> bundles;  // Of each lease in the call, by place in `parts`.
  std::vector<ImageFinder::Found> images;    // Of each, before the grant.
  std::set<size_t> not_writable;             // Those whose devices the client may not write.
  std::vector<size_t> gates;
};

tl::expected<BundlePlan, Together::Refusal> plan_bundles(
    const std::vector<WantedLease>& leases, const std::vector<ImageFinder::Found>& images,
    const ImageFinder& finder);

}  // namespace tenure
