#include "cli/planned/migrator.h"

#include <sys/mman.h>

#include <cstring>
#include <sstream>

#include "platform/file_descriptor.h"

namespace tenure::cli {
namespace {

// A host's name is any text, and must not be able to add to the URI.
std::string for_host(std::string text, std::string_view host) {
  std::string name;
  for (const unsigned char byte : host) {
    const bool is_plain =
        std::isalnum(byte) != 0 || (!name.empty() && std::strchr("-._", byte) != nullptr);
    name += is_plain ? std::string(1, static_cast<char>(byte)) : fmt::format("%{:02X}", byte);
  }
  for (size_t at = 0; (at = text.find(Migrator::kHostMark, at)) != std::string::npos;
       at += name.size())
    text.replace(at, Migrator::kHostMark.size(), name);
  return text;
}

bool says(const Result<std::string>& output, std::string_view word) {
  return output && output->find(word) != std::string::npos;
}

}  // namespace

// With --p2p, libvirtd sees the migration through. Without it, a virsh that was killed at the
// switch would leave the guest paused at both ends.
Result<> Migrator::migrate(const std::string& uuid, const std::string& host,
                           Duration patience) const {
  std::vector<std::string> words{"migrate",  "--live", "--p2p",     "--auto-converge",
                                 "--domain", uuid,     "--desturi", for_host(uri_, host)};
  if (says(site_.virsh({"list", "--persistent", "--uuid"}), uuid))
    words.emplace_back("--persistent");
  for (const std::string& option : options_) words.push_back(for_host(option, host));
  const Result<std::string> moved = site_.virsh(std::move(words), "", patience);
  if (!moved) std::ignore = site_.virsh({"domjobabort", "--domain", uuid});
  return moved.map([](const auto&) {});
}

// The XML has the guest's passwords, so it goes into no file that has a name.
Result<> Migrator::boot(const std::string& xml, const std::string& host) const {
  const FileDescriptor file(memfd_create("definition", MFD_CLOEXEC));
  if (write(file.get(), xml.data(), xml.size()) != std::ssize(xml))
    return failure("cannot pass on its definition: {}", std::strerror(errno));
  return site_
      .virsh({"create", "--file", fmt::format("/proc/{}/fd/{}", getpid(), file.get())},
             for_host(uri_, host))
      .map([](const auto&) {});
}

bool Migrator::runs_on(const std::string& uuid, const std::string& host) const {
  return says(site_.virsh({"list", "--state-running", "--uuid"}, for_host(uri_, host), 20s), uuid);
}

Result<std::set<std::string>> Migrator::guests() const {
  if (access(Site::virsh_path().c_str(), X_OK) != 0) return {};
  return site_.virsh({"list", "--uuid"}).map([](const std::string& text) {
    std::istringstream words(text);
    return std::set(std::istream_iterator<std::string>(words), {});
  });
}

std::string Migrator::reason_for_pause(const std::string& uuid) const {
  constexpr std::string_view kPaused = "paused ";
  const std::string state = site_.virsh({"domstate", "--reason", "--domain", uuid}).value_or("");
  if (!state.starts_with(kPaused) || !says(site_.virsh({"domjobinfo", "--domain", uuid}), "None"))
    return "";
  return state.substr(kPaused.size(), state.find('\n') - kPaused.size());
}

}  // namespace tenure::cli
