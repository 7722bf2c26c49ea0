#pragma once

// sanlock's calls as lvmlockd means them, with the results that it tells apart. It logs only the
// number of a failure, so these log the reason.

#include <span>

#include "libvirt/sanlock_api.h"

namespace tenure::lvm {

bool is_a_group(const char* lockspace);
// Whether this process has started a group, as only lvmlockd does.
bool is_in_use();

int version(uint32_t* version, uint32_t* protocol);
int read_lockspace(sanlk_lockspace& lockspace);
int write_lockspace(const sanlk_lockspace& lockspace);
int read_resource(sanlk_resource& resource);
int write_resource(const sanlk_resource& resource);

int add_lockspace(const sanlk_lockspace& lockspace);
int remove_lockspace(const sanlk_lockspace& lockspace);
int get_lockspaces(sanlk_lockspace** lockspaces, int& count);
int get_hosts(const char* lockspace, sanlk_host** hosts, int& count);

int acquire(const sanlk_resource& resource, uint32_t flags);
int convert(const sanlk_resource& resource);
int release(std::span<sanlk_resource*> resources, uint32_t flags);

}  // namespace tenure::lvm
