#pragma once

// The calls of sanlock's that lvmlockd makes too, as libvirt's driver means them.

#include "libvirt/sanlock_api.h"

namespace tenure::libvirt {

int write_lockspace(const sanlk_lockspace* lockspace, uint32_t flags);
int add_lockspace(const sanlk_lockspace* lockspace);
int restrict_holder(uint32_t flags);
int set_killpath(const char* args);
int acquire_resources(int sock, int pid, uint32_t flags, int res_count, sanlk_resource* res_args[]);
int release_resources(int sock, int pid, uint32_t flags, int res_count, sanlk_resource* res_args[]);

}  // namespace tenure::libvirt
