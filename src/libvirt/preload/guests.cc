// The calls by which a guest gains images or pulls into one, is saved or reverted, has its QEMU
// make a socket, or migrates.

#include <array>
#include <span>
#include <string_view>

#include "libvirt/preload/changes.h"

namespace tenure::libvirt {
namespace {

// From libvirt's public headers.
constexpr unsigned kCopyReuses = 2;
constexpr unsigned kRebaseIsRaw = 4;
constexpr unsigned kRebaseCopies = 8;
constexpr unsigned kSnapshotRedefines = 1;
constexpr unsigned kSnapshotReuses = 32;
constexpr unsigned kRevertStarts = 1 | 2;
constexpr unsigned kDeleteOnlyMetadata = 2;
constexpr unsigned kMigratePeerToPeer = 2;
constexpr unsigned kMigrateOffline = 1024;
constexpr int kString = 7;
struct TypedParameter {
  std::array<char, 80> name;
  int type;
  alignas(long long) const char* text;  // NOLINT(google-runtime-int): its union has one.
};

// With no `text`, there is nothing to guard.
template <typename Returned = int, typename... Arguments>
Returned guarded(const char* kind, const char* text, const char* function, void* domain,
                 Arguments... arguments) {
  if (text == nullptr || is_read_only(call<void*>("virDomainGetConnect", domain)))
    return call<Returned>(function, domain, arguments...);
  const Guard guard(kind, call<const char*>("virDomainGetName", domain), text);
  return call_behind<Returned>(guard, function, domain, arguments...);
}

// The same, for a call that may change the guest's disks. `change` is the kind for changing().
template <typename Returned = int, typename... Arguments>
Returned guarded_change(const char* change, const char* kind, const char* text,
                        const char* function, void* domain, Arguments... arguments) {
  return changing(domain, change, text,
                  [=] { return guarded<Returned>(kind, text, function, domain, arguments...); });
}

int with_snapshot(const char* kind, const char* function, void* snapshot, unsigned flags) {
  void* const domain = call<void*>("virDomainSnapshotGetDomain", snapshot);
  if (domain == nullptr || is_read_only(call<void*>("virDomainGetConnect", domain)))
    return call(function, snapshot, flags);
  const Text xml(call<char*>("virDomainSnapshotGetXMLDesc", snapshot, 0U), std::free);
  if (!xml) return -1;
  return changing(domain, "disks", "", [&] {
    const Guard guard(kind, call<const char*>("virDomainGetName", domain), xml.get());
    return call_behind(guard, function, snapshot, flags);
  });
}

const char* kind_of_copy(unsigned flags) { return (flags & kCopyReuses) != 0 ? "reuse" : "copy"; }

// At a migration's source.
bool may_leave(void* domain, unsigned flags) {
  return (flags & kMigrateOffline) != 0 ||
         is_read_only(call<void*>("virDomainGetConnect", domain)) ||
         !is_refused(Guard("leave", call<const char*>("virDomainGetName", domain), "").refusal());
}

// Each call of libvirt's clears its last error, so none may follow the one that fails.
int perform(const char* function, unsigned flags, void* domain, auto... arguments) {
  if (is_read_only(call<void*>("virDomainGetConnect", domain)))
    return call(function, domain, arguments...);
  if ((flags & kMigratePeerToPeer) != 0 && !may_leave(domain, flags)) return -1;
  const char* const name = call<const char*>("virDomainGetName", domain);
  const int outcome = call(function, domain, arguments...);
  if (outcome < 0) const Guard guard("stay", name, "");
  return outcome;
}

// At its destination.
bool may_listen(void* connection, const char* uri) {
  return uri == nullptr || !std::string_view(uri).starts_with("unix:") ||
         is_read_only(connection) || !is_refused(Guard("listen", uri, "").refusal());
}

// Unless it is raw, libvirt tells its format by its header.
std::string as_disk(std::string_view path, bool raw) {
  std::string xml = raw ? "<disk><driver type='raw'/>" : "<disk><driver type='qcow2'/>";
  xml += "<source file='";
  for (const char letter : path) {
    const bool plain = std::string_view("&<'\t\n\r").find(letter) == std::string_view::npos;
    xml += plain ? std::string(1, letter) : "&#" + std::to_string(letter) + ";";
  }
  return xml + "'/></disk>";
}

// NOLINTBEGIN(readability-identifier-naming,google-runtime-int): they are private to libvirt.
namespace typed {

// These are private to libvirt: the first calls at a migration's source without and with --p2p.
char* virDomainMigrateBegin3Params(void* domain, void* parameters, int count, char** reply,
                                   int* reply_size, unsigned flags) {
  if (!may_leave(domain, flags)) return nullptr;
  return call<char*>(__func__, domain, parameters, count, reply, reply_size, flags);
}

int virDomainMigratePerform3Params(void* domain, const char* peer, void* parameters, int count,
                                   const char* cookie, int size, char** reply, int* reply_size,
                                   unsigned flags) {
  return perform(__func__, flags, domain, peer, parameters, count, cookie, size, reply, reply_size,
                 flags);
}

// Clients that pass no parameters call these in their place.
char* virDomainMigrateBegin3(void* domain, const char* xml, char** reply, int* reply_size,
                             unsigned long flags, const char* name, unsigned long speed) {
  if (!may_leave(domain, flags)) return nullptr;
  return call<char*>(__func__, domain, xml, reply, reply_size, flags, name, speed);
}

int virDomainMigratePerform3(void* domain, const char* xml, const char* cookie, int size,
                             char** reply, int* reply_size, const char* peer, const char* uri,
                             unsigned long flags, const char* name, unsigned long speed) {
  return perform(__func__, flags, domain, xml, cookie, size, reply, reply_size, peer, uri, flags,
                 name, speed);
}

// This is private too: the first call at a migration's destination that names the disks to copy.
int virDomainMigratePrepare3Params(void* connection, TypedParameter* parameters, int count,
                                   const char* cookie, int size, char** reply, int* reply_size,
                                   char** uri, unsigned flags) {
  std::string disks;
  std::string xml;
  for (const TypedParameter& parameter : std::span(parameters, count)) {
    const std::string_view name = parameter.type == kString ? parameter.name.data() : "";
    if (name == "migrate_disks") disks += std::string(parameter.text) + ",";
    if (name == "destination_xml") xml = parameter.text;
    if ((name == "migrate_uri" || name == "disks_uri") && !may_listen(connection, parameter.text))
      return -1;
  }
  if (!disks.empty() && !is_read_only(connection) &&
      is_refused(Guard("arrive", disks.c_str(), xml).refusal()))
    return -1;
  return call(__func__, connection, parameters, count, cookie, size, reply, reply_size, uri, flags);
}

// Older clients call these in its place.
int virDomainMigratePrepare3(void* connection, const char* cookie, int size, char** reply,
                             int* reply_size, const char* wanted, char** uri, unsigned long flags,
                             const char* name, unsigned long speed, const char* xml) {
  if (!may_listen(connection, wanted)) return -1;
  return call(__func__, connection, cookie, size, reply, reply_size, wanted, uri, flags, name,
              speed, xml);
}

int virDomainMigratePrepare2(void* connection, char** reply, int* reply_size, const char* wanted,
                             char** uri, unsigned long flags, const char* name, unsigned long speed,
                             const char* xml) {
  if (!may_listen(connection, wanted)) return -1;
  return call(__func__, connection, reply, reply_size, wanted, uri, flags, name, speed, xml);
}

}  // namespace typed
// NOLINTEND(readability-identifier-naming,google-runtime-int)

}  // namespace
}  // namespace tenure::libvirt

using namespace tenure::libvirt;

// NOLINTBEGIN(readability-identifier-naming)
ONLY_WHERE_QUALIFIED(virDomainMigrateBegin3Params)
ONLY_WHERE_QUALIFIED(virDomainMigratePerform3Params)
ONLY_WHERE_QUALIFIED(virDomainMigrateBegin3)
ONLY_WHERE_QUALIFIED(virDomainMigratePerform3)
ONLY_WHERE_QUALIFIED(virDomainMigratePrepare3Params)
ONLY_WHERE_QUALIFIED(virDomainMigratePrepare3)
ONLY_WHERE_QUALIFIED(virDomainMigratePrepare2)
// NOLINTEND(readability-identifier-naming)

// NOLINTBEGIN(readability-identifier-naming,google-runtime-int): they are libvirt's.
extern "C" {

int virDomainAttachDevice(void* domain, const char* xml) {
  return guarded_change("plug", "plug", xml, __func__, domain, xml);
}

int virDomainAttachDeviceFlags(void* domain, const char* xml, unsigned flags) {
  return guarded_change("plug", "plug", if_live(xml, flags), __func__, domain, xml, flags);
}

int virDomainUpdateDeviceFlags(void* domain, const char* xml, unsigned flags) {
  return guarded_change("plug", "plug", if_live(xml, flags), __func__, domain, xml, flags);
}

int virDomainBlockCopy(void* domain, const char* disk, const char* xml, void* parameters, int count,
                       unsigned flags) {
  return guarded(kind_of_copy(flags), xml, __func__, domain, disk, xml, parameters, count, flags);
}

int virDomainBlockPull(void* domain, const char* disk, unsigned long speed, unsigned flags) {
  return guarded_change("disks", "pull", disk, __func__, domain, disk, speed, flags);
}

int virDomainBlockRebase(void* domain, const char* disk, const char* path, unsigned long speed,
                         unsigned flags) {
  if (path == nullptr || (flags & kRebaseCopies) == 0)
    return guarded_change("disks", "pull", disk, __func__, domain, disk, path, speed, flags);
  const std::string xml = as_disk(path, (flags & kRebaseIsRaw) != 0);
  return guarded(kind_of_copy(flags), xml.c_str(), __func__, domain, disk, path, speed, flags);
}

void* virDomainSnapshotCreateXML(void* domain, const char* xml, unsigned flags) {
  const char* const if_made = (flags & kSnapshotRedefines) == 0 ? xml : nullptr;
  const char* const kind = (flags & kSnapshotReuses) != 0 ? "snapshot" : "overlay";
  return guarded_change<void*>("disks", kind, if_made, __func__, domain, xml, flags);
}

int virDomainRevertToSnapshot(void* snapshot, unsigned flags) {
  const char* const kind = (flags & kRevertStarts) != 0 ? "revert-and-start" : "revert";
  return with_snapshot(kind, __func__, snapshot, flags);
}

// libvirt would forget the snapshot even if it could not change the images.
int virDomainSnapshotDelete(void* snapshot, unsigned flags) {
  if ((flags & kDeleteOnlyMetadata) != 0) return call(__func__, snapshot, flags);
  return with_snapshot("forget", __func__, snapshot, flags);
}

int virDomainBackupBegin(void* domain, const char* xml, const char* checkpoint, unsigned flags) {
  return guarded("backup", xml, __func__, domain, xml, checkpoint, flags);
}

int virDomainSave(void* domain, const char* file) {
  return guarded("save", file, __func__, domain, file);
}

int virDomainSaveFlags(void* domain, const char* file, const char* xml, unsigned flags) {
  return guarded("save", file, __func__, domain, file, xml, flags);
}

int virDomainSaveParams(void* domain, void* parameters, int count, unsigned flags) {
  const char* file = nullptr;
  call("virTypedParamsGetString", parameters, count, "file", &file);
  if (file == nullptr)
    return guarded("managedsave", "", __func__, domain, parameters, count, flags);
  return guarded("save", file, __func__, domain, parameters, count, flags);
}

int virDomainManagedSave(void* domain, unsigned flags) {
  return guarded("managedsave", "", __func__, domain, flags);
}

int virDomainUndefine(void* domain) { return guarded("undefine", "", __func__, domain); }

int virDomainUndefineFlags(void* domain, unsigned flags) {
  return guarded("undefine", "", __func__, domain, flags);
}
}
// NOLINTEND(readability-identifier-naming,google-runtime-int)
