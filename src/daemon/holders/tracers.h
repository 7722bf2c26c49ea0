#pragma once

// BPF programs on the kernel's tracepoints. All the daemons on a kernel share each, and it runs
// until the next boot. None looks inside a task or a socket, which Linux allows only under the GPL.

#include <array>
#include <string_view>
#include <vector>

#include "daemon/holders/bpf.h"

namespace tenure::tracers {

using Code = std::vector<bpf_insn>;

Code joined(std::initializer_list<Code> parts);
Code finish();
Code if_null(uint8_t pointer, const Code& then);

// These three return a closed descriptor, with errno set, if they fail.
//
// A map with a value of that size for each task, or each socket, which goes when its owner does.
FileDescriptor make_storage(bpf_map_type type, size_t bytes);
FileDescriptor load(const Code& code, bpf_attach_type kind, uint32_t hook, std::string_view name);
// Returns its link.
FileDescriptor attach(const Code& code, uint32_t hook, std::string_view name);

struct Attached {
  std::array<FileDescriptor, 2> maps;  // In the order in which the code first uses them.
  std::vector<FileDescriptor> links;   // Of each copy. Empty if there is no such program.
};
// A pin would not show in every mount namespace, so this goes through all links.
Attached find_oldest(std::string_view name);
// So that it runs while no daemon does. If this fails, the next one starts with empty maps.
void pin(std::string_view name, const std::vector<FileDescriptor>& links);

}  // namespace tenure::tracers
