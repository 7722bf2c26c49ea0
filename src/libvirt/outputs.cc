#include "libvirt/outputs.h"

#include <fcntl.h>

#include <algorithm>
#include <cctype>

#include "base/in_quotes.h"
#include "libvirt/images.h"
#include "libvirt/rewrites.h"
#include "platform/file_descriptor.h"

namespace tenure::libvirt {
namespace {

std::string percent_decoded(std::string text) {
  const auto is_digit = [&](size_t at) {
    return at < text.size() && std::isxdigit(static_cast<unsigned char>(text[at])) != 0;
  };
  for (size_t at = text.find('%'); at != std::string::npos; at = text.find('%', at + 1)) {
    if (is_digit(at + 1) && is_digit(at + 2))
      text.replace(at, 3, 1, static_cast<char>(std::stoi(text.substr(at + 1, 2), nullptr, 16)));
  }
  return text;
}

}  // namespace

// Every QEMU that has an image open locks some of these bytes.
bool is_locked_by_qemu(const std::string& path) {
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = 100, .l_len = 200};
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  return file && fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

Result<> check_outputs(const std::string& xml) {
  const Settings settings = Libvirtd().settings();
  if (!settings.locking) return {};
  for (const std::string& socket : sockets_in(xml)) {
    if (!lacks_identity(socket, settings)) continue;
    if (Result<> vacant = check_new_socket(socket); !vacant) return vacant;
  }
  std::vector<std::string> files = outputs_in(xml);
  std::erase_if(files, [](const std::string& file) { return !has_data(file); });
  for (const std::string& file : files) {
    if (Result<> known = check_has_identity(file, settings); !known) return known;
  }
  return check_not_in_use(files).and_then([&] {
    const auto locked = std::ranges::find_if(files, is_locked_by_qemu);
    return locked == files.end() ? Result<>()
                                 : failure("{} is an image that QEMU has open", in_quotes(*locked));
  });
}

// A server that squashes root may hide from us what QEMU's user can remove.
Result<> check_new_socket(const std::string& path) {
  if (!Libvirtd().settings().locking) return {};
  if (has_data(path)) {
    return failure("a socket would replace {}, which has data. Give the socket another path",
                   in_quotes(path));
  }
  std::error_code unseen;
  (void)std::filesystem::exists(path, unseen);
  if (!unseen) return {};
  return failure("nothing shows what a socket would replace at {}: {}", in_quotes(path),
                 unseen.message());
}

Result<> check_socket_of(const std::string& uri) {
  constexpr std::string_view kScheme = "unix:";
  if (!uri.starts_with(kScheme)) return {};
  std::string path = uri.substr(kScheme.size(), uri.find_first_of("?#") - kScheme.size());
  if (path.starts_with("//")) path.erase(0, path.find('/', 2));
  return check_new_socket(percent_decoded(path));
}

}  // namespace tenure::libvirt
