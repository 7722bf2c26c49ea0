#pragma once

// An image's leases are named for what [image_names] calls it. If that changed while any host held
// them, the image would seem free. So a host keeps its names until it leaves, and only gains more.

#include <string>

#include "base/name_set.h"
#include "base/result.h"
#include "images/storage.h"

namespace tenure {

// Fails if `wanted` would change or take away an identity that comes from `in_use`.
Result<> check_no_renames(const ImageNames& in_use, const ImageNames& wanted,
                          const std::filesystem::path& root);

// What hosts compare: see NameAgreement. Paths are each host's own, so it has only how they nest.
NameSet summary_of(const ImageNames& names, const std::filesystem::path& root);

// Where the daemon keeps a note for other programs, which may know its socket by a link.
std::string beside_socket(const std::string& socket, std::string_view suffix);

// The daemon keeps its names in a file beside its socket, for its successors and for the programs
// that read the settings themselves.
Result<> note_names_in_use(const std::string& socket, const ImageNames& names);
ImageNames names_in_use(const std::string& socket);

// If `names` would rename an image, it puts those in use in their place, and says why.
Result<> undo_renames(const std::string& socket, ImageNames& names,
                      const std::filesystem::path& root);

}  // namespace tenure
