// What wards keep in the notebook, and how a new daemon restores them.

#include "daemon/wards/wards.h"

namespace tenure {
namespace {

constexpr std::string_view kAccount = "account ";
// For a hold that the last daemon left open. One that comes later takes its leases anew.
constexpr Duration kTimeToAskAgain = 10s;

}  // namespace

std::string Ward::name_in_notes() const {
  return account_.empty() ? peer_->id().to_string() : std::string(kAccount) + account_;
}

std::string Ward::key_of(const std::string& name) const { return name_in_notes() + '\n' + name; }

void Ward::note(const std::string& name) {
  const std::string holder = name_in_notes();
  const std::string key = key_of(name);
  const auto found = leases_.find(name);
  if (found == leases_.end()) return host_.notebook().erase(Notebook::Kind::kWard, key);
  const Lease& lease = found->second;
  const auto& [counted, file_system, inode] = lease.guarded.counted;
  host_.notebook().put(Notebook::Kind::kWard, key, holder, name, lease.generation,
                       lease.image_disks.has_value(), lease.image_disks.value_or(DiskSet()),
                       lease.shared, lease.offered, lease.pinned, lease.closing, lease.first_use,
                       lease.offer_after, lease.use_after, lease.awaited_until, lease.outdated,
                       lease.taken_by, lease.was_offer, lease.guarded.kind, lease.guarded.device,
                       lease.guarded.value, peer_->noted_marks(), lease.guarded.is_alias,
                       lease.guarded.file, counted, file_system, inode);
}

void Ward::note_release(const std::string& name, Generation generation) {
  if (gone_) return;
  released_[name] = generation;
  host_.notebook().put(Notebook::Kind::kReleased, key_of(name), peer_->id().to_string(), name,
                       generation);
}

void Ward::restore_release(const std::string& name, Notebook::Note rest) {
  rest.get(released_[name]);
}

void Ward::restore(const std::string& name, Notebook::Note rest) {
  Lease& lease = leases_[name];
  bool names_disks = false;
  DiskSet image_disks;
  bool closing = false;
  std::string_view marks;
  auto& [counted, file_system, inode] = lease.guarded.counted;
  rest.get(lease.generation, names_disks, image_disks, lease.shared, lease.offered, lease.pinned,
           closing, lease.first_use, lease.offer_after, lease.use_after, lease.awaited_until,
           lease.outdated, lease.taken_by, lease.was_offer, lease.guarded.kind,
           lease.guarded.device, lease.guarded.value, marks, lease.guarded.is_alias,
           lease.guarded.file, counted, file_system, inode);
  peer_->restore_marks(marks);
  if (names_disks) lease.image_disks = image_disks;
  host_.claim({name, lease.generation, lease.offered});
  follow_device(name, false);
  if (!lease.offered) log_grant(name, true);
  if (closing) closing_.push_back(name);
  if (lease.taken_by != 0) give_up_on_holds_.set(loop_.now() + kTimeToAskAgain);
  look_at_drains_.set(loop_.now());
}

// Not before all its leases are back, as they show which images it has.
void Ward::resume_releases() {
  for (const std::string& name : std::exchange(closing_, {})) give_up(name, [] {});
}

Result<> Wards::restore() {
  std::map<std::string, Ward*> restored;
  for (const auto kind : {Notebook::Kind::kReleased, Notebook::Kind::kWard}) {
    for (auto [key, note] : host_.notebook().inherited(kind)) {
      std::string holder;
      std::string name;
      note.get(holder, name);
      Ward*& ward = restored[holder];
      if (holder.starts_with(kAccount)) ward = &account(holder.substr(kAccount.size()));
      if (ward == nullptr) {
        const std::optional<HolderId> id = HolderId::parse(holder);
        auto peer = id ? peers_.adopt(*id) : failure("the notebook's \"{}\" is no process", holder);
        if (!peer) return failure("{}", peer.error());
        ward = &add(std::move(*peer));
      }
      kind == Notebook::Kind::kWard ? ward->restore(name, note) : ward->restore_release(name, note);
    }
  }
  reservations_.restore();
  for (const auto& [holder, ward] : restored) ward->resume_releases();
  return {};
}

}  // namespace tenure
