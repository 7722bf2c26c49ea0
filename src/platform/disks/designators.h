#pragma once

// The names that a SCSI LUN gives itself in its Device Identification page, and how multipath
// makes a WWID of them.

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

namespace tenure {

enum class Leads : uint8_t { kToItsLun, kElsewhere, kUnknown };

// The page that Linux read when it last scanned this path, which is a folder in sysfs.
std::string scanned_page_of(const std::filesystem::path& path);

// Whether multipath made that WWID from the page. It did not if it has another `uid_attribute`.
bool is_wwid_from(std::string_view wwid, std::string_view page);

// Where a path that now answers with `page` leads. `owner` is its multipath device, or else itself.
Leads leads_by_page(const std::filesystem::path& owner, const std::filesystem::path& path,
                    std::string_view page);

}  // namespace tenure
