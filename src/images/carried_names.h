#pragma once

// Storage that shows no identity goes by its name in [image_names], and paths are each host's own.
// So a host whose two names are swapped looks just like one whose paths lead elsewhere:
//
//   A: calls /mnt/x "gold" and /mnt/y "silver", and takes the lease of gold/vm.
//   B: calls /mnt/x "silver" and /mnt/y "gold", and takes that of silver/vm. It is the same file.
//
// Only the storage can tell them apart. So a folder *carries* its name, in a file that the first
// host to use it writes and every host reads. A drive or a lone file has no room for one.

#include <string>

#include "images/blocking_calls.h"
#include "images/storage.h"

namespace tenure {

inline constexpr std::string_view kNameFile = ".tenure-name";

// What becomes of a name that its storage cannot carry. A lab's hosts have stand-ins for watchdogs,
// and so no promise of safety. Their drives are loop devices, which show no identity.
enum class Uncarried { kRefused, kTrustedInALab };

// Fails if the image goes by a line of `names`, or is called local by one, and its storage does not
// agree.
Result<> check_carried_name(const Location& image, const ImageNames& names,
                            const std::filesystem::path& root, Uncarried uncarried,
                            const MakeCall& make = call_directly);

// For a file that passes for local, and has no line. It fails if the storage carries a name all the
// same. `file` is as that process sees it.
Result<> check_carries_no_name(const Location& file, pid_t client, bool may_have_links,
                               const MakeCall& make);

// Fails if that would refuse the images under a line of `names`, other than those in `checked`.
// Storage that is absent or called local passes, as no failover needs it. It blocks.
Result<> check_carried_names(const ImageNames& names, const ImageNames& checked,
                             const std::filesystem::path& root, Uncarried uncarried);

// The daemon keeps its rule in a file beside its socket, for the programs that read the settings
// themselves. A daemon of 0.4.1 kept none.
Result<> note_rule_for_names(const std::string& socket, Uncarried uncarried);
std::optional<Uncarried> noted_rule_for_names(const std::string& socket);

}  // namespace tenure
