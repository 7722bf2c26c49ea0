#include "daemon/sessions/request_checks.h"

#include <climits>
#include <unordered_set>

#include "base/in_quotes.h"
#include "protocol/types.h"

namespace tenure {
namespace {

// Room for two paths, and a line of the table of mounts.
constexpr size_t kMaxLocationBytes = 32 << 10;
constexpr size_t kCopies = 4;

size_t size_of(const Location& location) {
  const auto& [source, folder, kind, address, writable, options] = location.mount;
  return sizeof location + location.path.size() + location.file.size() + source.size() +
         folder.size() + kind.size() + address.size() + options.size() + location.handle.size() +
         location.local_handle.size();
}

// The daemon goes by the folders in it.
bool is_resolved(const std::filesystem::path& file) {
  return file.is_absolute() && file.has_filename() &&
         file.native().find('\0') == std::string::npos &&
         file.native() == file.lexically_normal().native();
}

Result<> check_location(const Location& location) {
  if (location.kind > Location::Kind::kAddress) return failure("that kind of image is unknown");
  if (size_of(location) > kMaxLocationBytes)
    return failure("an image's path and mount may take at most {} bytes", kMaxLocationBytes);
  if (location.kind != Location::Kind::kFile) return {};
  if (location.file.size() < PATH_MAX && is_resolved(location.file)) return {};
  return failure("an image's file must have its whole path, with no link, \".\" or \"..\"");
}

Result<> check_locations(const std::vector<wire::Located>& images) {
  for (const wire::Located& image : images) {
    if (Result<> located = check_location(image.location); !located) return located;
  }
  return {};
}

Result<> check_names(const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (Result<> named = check_lease_name(name); !named) return named;
  }
  return {};
}

Result<> check_path(const std::string& path) {
  if (path.size() < PATH_MAX) return {};
  return failure("an image's path must be shorter than {} bytes", PATH_MAX);
}

Result<> check(const wire::AskStatus& request) {
  std::unordered_set<std::string_view> seen;
  for (const std::string& name : request.leases) {
    if (Result<> named = request.only_images ? check_path(name) : check_lease_name(name); !named)
      return named;
    // Each repeat would copy all of the lease's readers.
    if (!seen.insert(name).second) return failure("{} is listed twice", in_quotes(name));
  }
  return check_locations(request.images);
}

Result<> check(const wire::Release& request) { return check_names(request.offers); }
Result<> check(const wire::Watch& request) {
  return check_lease_name(request.lease).and_then([&] { return check_locations(request.images); });
}
Result<> check(const wire::AboutLost& request) {
  return check_names(request.query.names).and_then([&] { return check_locations(request.images); });
}
// The rest name only what the client holds, or are for privileged users.
Result<> check(const auto& /*request*/) { return {}; }

void shorten(std::optional<wire::Written>& written) {
  constexpr size_t kMostDevices = 256;
  if (written && written->devices.size() + written->file_systems.size() > kMostDevices)
    written = wire::Written();
}

}  // namespace

Result<> check_request(const wire::Request& request) {
  return std::visit([](const auto& message) { return check(message); }, request);
}

Result<> check_wanted(const LeaseRequest& lease, const Location* image) {
  return check_lease_name(known_as(lease))
      .and_then([&] { return check_value(lease.value); })
      .and_then([&] { return check_path(lease.image); })
      .and_then([&] { return image != nullptr ? check_location(*image) : Result<>(); });
}

void shorten_hints(wire::Request& request) {
  constexpr size_t kMostThreads = 64;
  if (auto* const offer = std::get_if<wire::Offer>(&request)) shorten(offer->written);
  auto* const release = std::get_if<wire::Release>(&request);
  if (release == nullptr) return;
  shorten(release->written);
  if (release->children && release->children->other_scopes.size() > kMostThreads)
    release->children->other_scopes.resize(kMostThreads);
}

size_t bytes_to_keep(const Location& location) { return kCopies * size_of(location); }

size_t bytes_to_keep(const std::vector<std::string>& names) {
  size_t bytes = 0;
  for (const std::string& name : names) bytes += sizeof(std::string) + name.size();
  return kCopies * bytes;
}

}  // namespace tenure
