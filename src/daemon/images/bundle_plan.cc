#include "daemon/images/bundle_plan.h"

#include <fmt/format.h>

#include <map>

#include "images/image_question.h"
#include "images/leases.h"
#include "protocol/requests/refusal.h"

namespace tenure {
namespace {

using Naming = WantedLease::Naming;

bool lacks_its_handle(const Location& file) {
  return file.kind == Location::Kind::kFile && gives_handles(file.mount) && file.handle.empty();
}

// Whether an image that has no identity here has none on any other host either. Another may find
// what this one cannot, or name the folder of a shared file.
bool can_go_by_name(const WantedLease& lease, const Storage& storage) {
  const Location& image = lease.location;
  // libvirt's library sends no location, as it takes the identity's leases itself.
  const bool has_no_image = image.path.empty() || lease.is_out_of_reach();
  return lease.naming != Naming::kImage &&
         (has_no_image || storage.local || image.kind == Location::Kind::kDevice);
}

std::string explain_no_disk(const Storage& storage) {
  if (storage.arrays.empty()) {
    return "nothing shows which array has it, so a takeover might not wait for its writes. Say "
           "which of Tenure's disks is on that array, under [image_disks] in tenure.toml";
  }
  return fmt::format(
      "none of Tenure's disks is seen on its array, {}, so no takeover would wait for its "
      "writes. If one is there after all, say which, under [image_disks] in tenure.toml",
      fmt::join(storage.arrays.front(), " or "));
}

// As a guest is refused. A lab's drives and folders stand for arrays that nothing shows.
Result<> check_drained(const AcquireRequest& request, const ImageFinder::Found& image,
                       const ImageFinder& finder) {
  if (request.shared || request.presents != 0 || request.image_disks == DiskSet() ||
      image.storage.local || image.location.path.empty())
    return {};
  if (!request.image_disks) return failure("{}", explain_no_disk(image.storage));
  if (image.location.kind != Location::Kind::kAddress || finder.are_network_disks_counted())
    return {};
  return failure(
      "it is on a program's own connection, whose requests cannot be counted, so a takeover might "
      "not outlast them. Attach it to the host, or set uncounted_queue in tenure.toml");
}

// The lease that the client hears of.
Result<AcquireRequest> first_of(const WantedLease& lease, const ImageFinder::Found& image,
                                const ImageFinder& finder) {
  AcquireRequest request = lease.request;
  // A presenter goes on with a grant that there is already.
  if (!image.unseen.empty() && request.presents == 0) return failure("{}", image.unseen);
  if (lacks_its_handle(image.location) && request.presents == 0) {
    return failure(
        "this program sent no handle for that file, so a hard link or a rename could give it a "
        "second writer. Link the program with this release's library, and start it again. NFS 4.0 "
        "shows none, so there mount with vers=3, or 4.1 or later");
  }
  if (lease.is_out_of_reach() && request.presents == 0)
    return failure("{}", explain_unseen(lease.location));
  const Storage& storage = image.storage;
  if (storage.identity.empty() && !can_go_by_name(lease, storage))
    return failure("{}", explain_no_identity(lease.location, storage));
  if (lease.naming == Naming::kLease) return request;
  // An array that is seen to have the image counts, whatever else the request or the map names.
  if (image.disks && request.image_disks != DiskSet())
    request.image_disks = request.image_disks.value_or(DiskSet()) | *image.disks;
  if (!finder.is_in_a_lab()) {
    if (Result<> drained = check_drained(request, image, finder); !drained)
      return failure("{}", drained.error());
  }
  if (lease.naming == Naming::kBoth) return request;

  if (image.is_mounted && !request.shared) return failure("this host has it mounted");
  if (!request.image_disks && !request.shared && !storage.arrays.empty())
    return failure("{}", explain_no_disk(storage));
  request.lease = lease_of_identity(storage.identity);
  if (!request.shared && request.value.empty())
    request.value = ImageLabel{lease.location.path}.as_value();
  return request;
}

std::vector<AcquireRequest> companions_of(const WantedLease& lease, const AcquireRequest& first,
                                          const Storage& storage) {
  std::vector<AcquireRequest> companions;
  if (storage.identity.empty()) return companions;
  const auto add = [&](std::string name, bool shared) {
    companions.push_back({.lease = std::move(name),
                          .image_disks = first.image_disks,
                          .shared = shared,
                          .value = shared ? "" : ImageLabel{lease.location.path}.as_value(),
                          .user = first.user,
                          .pid = first.pid});
  };
  for (std::string& name : identity_leases(storage)) {
    if (lease.naming != Naming::kImage || name != first.lease) add(std::move(name), first.shared);
  }
  for (AcquireRequest& companion : companions)
    companion.is_alias = companion.lease != lease_of_identity(storage.identity);
  // Nothing stops a client that has a share from writing.
  for (std::string& name :
       shares_beside(storage, first.shared ? ImageUse::kShares : ImageUse::kWritesAlone))
    add(std::move(name), true);
  return companions;
}

// Two leases of one call may lie on one LUN, or be named for a LUN and for a part of it.
void merge(AcquireRequest& listed, const AcquireRequest& other) {
  listed.image_disks = listed.image_disks && other.image_disks
                           ? std::optional(*listed.image_disks | *other.image_disks)
                           : std::nullopt;
  if (!listed.shared || other.shared) return;
  listed.shared = false;
  listed.value = other.value;
}

void add_gates(BundlePlan& plan) {
  for (size_t place = 0, end = plan.parts.size(); place < end; ++place) {
    const BundlePlan::Part part = plan.parts[place];
    if (part.request.shared || !is_identity(part.request.lease)) continue;
    plan.gates.push_back(plan.parts.size());
    plan.parts.push_back(
        {{.lease = gate_of(part.request.lease), .image_disks = DiskSet(), .pid = part.request.pid},
         part.wanted_by});
  }
}

}  // namespace

tl::expected<BundlePlan, Together::Refusal> plan_bundles(
    const std::vector<WantedLease>& leases, const std::vector<ImageFinder::Found>& images,
    const ImageFinder& finder) {
  const auto refuse = [](size_t index, std::string why) {
    return tl::make_unexpected(Together::Refusal{index, refused(std::move(why))});
  };
  constexpr const char* kTwice = "the call names it twice, or names an image that overlaps it";
  BundlePlan plan{.images = images};
  std::map<std::string, size_t> places;
  for (size_t index = 0; index < leases.size(); ++index) {
    Result<AcquireRequest> first = first_of(leases[index], images[index], finder);
    if (!first) return refuse(index, first.error());
    if (!places.emplace(first->lease, index).second) return refuse(index, kTwice);
    plan.parts.push_back({std::move(*first), index});
    plan.bundles.push_back({index});
  }
  for (size_t index = 0; index < leases.size(); ++index) {
    for (AcquireRequest& companion :
         companions_of(leases[index], plan.parts[index].request, images[index].storage)) {
      const auto [place, is_new] = places.emplace(companion.lease, plan.parts.size());
      if (place->second < leases.size()) return refuse(index, kTwice);
      is_new ? plan.parts.push_back({std::move(companion), index})
             : merge(plan.parts[place->second].request, companion);
      plan.bundles[index].push_back(place->second);
    }
  }
  const auto is_listed = [&](const std::string& lease) { return places.contains(lease); };
  for (const auto& [request, wanted_by, generation] : plan.parts) {
    if (is_mark(request.lease) && std::ranges::any_of(rivals_of_mark(request.lease), is_listed))
      return refuse(wanted_by, "the call would share a disk and have a part of it alone");
  }
  add_gates(plan);
  return plan;
}

}  // namespace tenure
