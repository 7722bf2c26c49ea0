// The calls that change a running guest's definition, and need no other guard. The rest are in
// guests.cc.

#include "libvirt/preload/changes.h"

#include "libvirt/comeback/metadata.h"

namespace tenure::libvirt {
namespace {

int change(const char* kind, const char* text, const char* function, void* domain,
           auto... arguments) {
  return changing(domain, kind, text, [=] { return call(function, domain, arguments...); });
}

}  // namespace
}  // namespace tenure::libvirt

using namespace tenure::libvirt;

// NOLINTBEGIN(readability-identifier-naming,google-runtime-int): they are libvirt's.
extern "C" {

int virDomainDetachDevice(void* domain, const char* xml) {
  return change("unplug", xml, __func__, domain, xml);
}

int virDomainDetachDeviceFlags(void* domain, const char* xml, unsigned flags) {
  return change("unplug", if_live(xml, flags), __func__, domain, xml, flags);
}

int virDomainDetachDeviceAlias(void* domain, const char* alias, unsigned flags) {
  return change("unplug-alias", if_live(alias, flags), __func__, domain, alias, flags);
}

int virDomainBlockCommit(void* domain, const char* disk, const char* base, const char* top,
                         unsigned long speed, unsigned flags) {
  return change("disks", "", __func__, domain, disk, base, top, speed, flags);
}

// Once it has returned, the guest must not be restarted. No guard may refuse it.
int virDomainSuspend(void* domain) {
  const char* const name = call<const char*>("virDomainGetName", domain);
  const int outcome = call(__func__, domain);
  if (outcome == 0) const Guard guard("suspended", name, "");
  return outcome;
}

// A pivot is one too.
int virDomainBlockJobAbort(void* domain, const char* disk, unsigned flags) {
  return change("disks", "", __func__, domain, disk, flags);
}

// Once it has returned, restart="no" must hold. So ours is marked as a change of the disks is.
int virDomainSetMetadata(void* domain, int type, const char* text, const char* prefix,
                         const char* uri, unsigned flags) {
  const char* const kind = uri != nullptr && uri == kHaNamespace ? "disks" : "settings";
  return change(kind, if_live("", flags), __func__, domain, type, text, prefix, uri, flags);
}

int virDomainSetMemory(void* domain, unsigned long size) {
  return change("settings", "", __func__, domain, size);
}

int virDomainSetMemoryFlags(void* domain, unsigned long size, unsigned flags) {
  return change("settings", if_live("", flags), __func__, domain, size, flags);
}

int virDomainSetVcpus(void* domain, unsigned count) {
  return change("settings", "", __func__, domain, count);
}

int virDomainSetVcpusFlags(void* domain, unsigned count, unsigned flags) {
  return change("settings", if_live("", flags), __func__, domain, count, flags);
}

int virDomainSetVcpu(void* domain, const char* which, int state, unsigned flags) {
  return change("settings", if_live("", flags), __func__, domain, which, state, flags);
}
}
// NOLINTEND(readability-identifier-naming,google-runtime-int)
