#include "client/c_api/results.h"

#include <array>
#include <new>

namespace tenure::c_api {
namespace {

// Each box owns what its C struct points to, and never moves.
struct Pinned {
  Pinned() = default;
  Pinned(const Pinned&) = delete;
};

uint64_t in_microseconds(double seconds) { return static_cast<uint64_t>(seconds * 1e6); }

tenure_holder view_of(const LeaseHolder& holder) {
  return {holder.host_name.c_str(),
          holder.host_id,
          holder.epoch,
          holder.generation,
          holder.value.c_str(),
          holder.value.size(),
          holder.shared,
          holder.pid,
          in_microseconds(holder.silent_s),
          in_microseconds(holder.moves_in_s)};
}

uint32_t mask_of(const std::vector<uint32_t>& disks) {
  uint32_t mask = 0;
  for (const uint32_t disk : disks) mask |= disk < 32 ? TENURE_DISK(disk) : 0;
  return mask;
}

struct HolderBox : tenure_holder, Pinned {
  explicit HolderBox(LeaseHolder holder) : source(std::move(holder)) {
    static_cast<tenure_holder&>(*this) = view_of(source);
  }
  LeaseHolder source;
};

struct LeaseBox : tenure_lease, Pinned {
  explicit LeaseBox(Status::Lease lease) : tenure_lease{}, source(std::move(lease)) {
    reader_count = source.readers.size();
    claimant_count = source.claimants.size();
    views.reserve(reader_count + claimant_count + 2);
    for (const std::vector<LeaseHolder>* hosts : {&source.readers, &source.claimants}) {
      for (const LeaseHolder& host : *hosts) pointers.push_back(&views.emplace_back(view_of(host)));
    }
    if (source.holder) holder = &views.emplace_back(view_of(*source.holder));
    name = source.name.c_str();
    readers = pointers.data();
    claimants = readers + reader_count;
    offered = source.offered;
    state = source.state.c_str();
    if (!source.waits_for.empty()) waits_for = source.waits_for.c_str();
    if (source.last_holder) last_holder = &views.emplace_back(view_of(*source.last_holder));
    undrained = mask_of(source.undrained);
    image_disks = mask_of(source.image_disks);
    if (!source.image.empty()) image = source.image.c_str();
    if (!source.guest.empty()) guest = source.guest.c_str();
  }
  Status::Lease source;
  std::vector<tenure_holder> views;
  std::vector<const tenure_holder*> pointers;
};

struct LossBox : tenure_loss, Pinned {
  explicit LossBox(Loss loss) : tenure_loss{}, source(std::move(loss)) {
    for (const std::string& lease : source.leases) names.push_back(lease.c_str());
    leases = names.data();
    lease_count = names.size();
    time_left_us = source.time_left.count();
  }
  Loss source;
  std::vector<const char*> names;
};

tenure_guest view_of(const GuestFacts& guest) {
  return {guest.name.c_str(), guest.kind.c_str(), guest.memory_bytes, guest.priority,
          mask_of(guest.image_disks)};
}

struct LostListBox : tenure_lost_list, Pinned {
  explicit LostListBox(LostList list) : tenure_lost_list{}, source(std::move(list)) {
    lease_count = source.leases.size();
    guests.reserve(lease_count);
    views.reserve(lease_count);
    for (const LostLease& lease : source.leases) {
      const tenure_guest* guest =
          lease.defined == Defined::kNone ? nullptr : &guests.emplace_back(view_of(lease.guest));
      pointers.push_back(&views.emplace_back(lease.name.c_str(), lease.generation,
                                             lease.host_name.c_str(), lease.host_id,
                                             mask_of(lease.image_disks), name_of(lease.defined),
                                             guest, lease.tries, lease.hosts_lost));
    }
    leases = pointers.data();
    unlisted = source.unlisted;
  }
  LostList source;
  std::vector<tenure_guest> guests;
  std::vector<tenure_lost_lease> views;
  std::vector<const tenure_lost_lease*> pointers;
};

struct DefinitionBox : tenure_definition, Pinned {
  explicit DefinitionBox(Definition definition) : source(std::move(definition)) {
    static_cast<tenure_definition&>(*this) = {&view, source.body.c_str(), source.body.size()};
  }
  Definition source;
  tenure_guest view = view_of(source.guest);
};

struct ErrorBox : tenure_error, Pinned {
  explicit ErrorBox(Error error) noexcept : tenure_error{}, source(std::move(error)) {
    code = static_cast<int>(source.code);
    disks = mask_of(source.disks);
    message = source.message.c_str();
    if (!source.lease.empty()) lease = source.lease.c_str();
    if (source.holder) holder = &(view = view_of(*source.holder));
  }
  Error source;
  tenure_holder view{};
};

// By code.
constinit std::array<tenure_error, TENURE_INTERNAL + 1> bare_errors = [] {
  std::array<tenure_error, TENURE_INTERNAL + 1> errors{};
  for (int code = 0; code <= TENURE_INTERNAL; ++code)
    errors[code] = {.code = code, .message = "there is no memory for the details"};
  return errors;
}();

tenure_error* bare_error(int code) { return &bare_errors[std::min<int>(code, TENURE_INTERNAL)]; }

}  // namespace

tenure_holder* hand_out(Leader leader) {
  return leader ? new HolderBox(std::move(*leader)) : nullptr;
}
tenure_lease* hand_out(Status::Lease lease) { return new LeaseBox(std::move(lease)); }
tenure_loss* hand_out(Loss loss) { return new LossBox(std::move(loss)); }
tenure_lost_list* hand_out(LostList list) { return new LostListBox(std::move(list)); }
tenure_definition* hand_out(Definition definition) {
  return new DefinitionBox(std::move(definition));
}

tenure_error* hand_out(Error error) noexcept {
  tenure_error* const bare = bare_error(static_cast<int>(error.code));
  tenure_error* const full = new (std::nothrow) ErrorBox(std::move(error));
  return full != nullptr ? full : bare;
}

}  // namespace tenure::c_api

using namespace tenure::c_api;

void tenure_holder_free(tenure_holder* holder) { delete static_cast<HolderBox*>(holder); }
void tenure_lease_free(tenure_lease* lease) { delete static_cast<LeaseBox*>(lease); }
void tenure_loss_free(tenure_loss* loss) { delete static_cast<LossBox*>(loss); }
void tenure_lost_list_free(tenure_lost_list* list) { delete static_cast<LostListBox*>(list); }
void tenure_definition_free(tenure_definition* definition) {
  delete static_cast<DefinitionBox*>(definition);
}

void tenure_error_free(tenure_error* error) {
  if (error != nullptr && error != bare_error(error->code)) delete static_cast<ErrorBox*>(error);
}
