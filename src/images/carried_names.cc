#include "images/carried_names.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstring>
#include <memory>
#include <set>

#include "base/in_quotes.h"
#include "config/image_map.h"
#include "images/renames.h"
#include "platform/file_descriptor.h"
#include "platform/small_files.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLab = "lab";

std::string file_of_rule(const std::string& socket) {
  return beside_socket(socket, ".uncarried-names");
}

// A client names the folder, and a link in it could lead root anywhere.
FileDescriptor open_with_no_links(const std::string& path, uint64_t flags, uint64_t mode = 0) {
  const open_how how{.flags = flags | O_CLOEXEC, .mode = mode, .resolve = RESOLVE_NO_SYMLINKS};
  return FileDescriptor(
      static_cast<int>(syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof how)));
}

// The file of one folder on the way to an image.
struct NameFile {
  // Makes only system calls.
  void write_if_missing() {
    const FileDescriptor file = open_with_no_links(path, O_WRONLY | O_CREAT | O_EXCL, 0644);
    const bool is_written = file && write(file.get(), line.data(), line.size()) == std::ssize(line);
    if (!is_written) write_error = errno;
    if (file && !is_written) unlink(path.c_str());
    if (is_written) fsync(file.get());
  }

  // Likewise. The file is empty for a moment while another host makes it.
  void read_line() {
    constexpr int kMostLooks = 50;
    constexpr useconds_t kPause = 20'000;
    for (int looks = 0; looks < kMostLooks; ++looks, usleep(kPause)) {
      const FileDescriptor file = open_with_no_links(path, O_RDONLY | O_NONBLOCK);
      const ssize_t count = file ? read(file.get(), found.data(), found.size() - 1) : -1;
      read_error = count < 0 ? errno : 0;
      if (count != 0) return;
    }
  }

  Result<> check() const {
    const std::string name = line.substr(0, line.size() - 1);
    if (read_error == ENOENT && !is_needed) return {};
    if (read_error == ENOENT) {
      return failure(
          "its storage must carry its name, and {} cannot be written: {}. Write the line {} to "
          "that "
          "file",
          in_quotes(path), std::strerror(write_error), in_quotes(name));
    }
    if (read_error != 0)
      return failure("cannot read {}: {}", in_quotes(path), std::strerror(read_error));
    const std::string text = found.data();
    const std::string carried = text.substr(0, text.find_last_not_of(" \r\n") + 1);
    if (carried == name && !name.empty()) return {};
    return failure(
        "{} says {}, but this host's [image_names] {}, so another host could be writing the image "
        "under another lease. Correct tenure.toml. To rename the storage, stop its users on every "
        "host, and delete that file",
        in_quotes(path), in_quotes(carried),
        name.empty() ? "does not name that folder" : "calls that folder " + in_quotes(name));
  }

  std::string path;
  std::string line;  // What this host would write there.
  bool is_needed = false;
  std::array<char, PATH_MAX> found{};
  int read_error = 0;
  int write_error = 0;
};

std::string own_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

// Empty if no line covers it. Only a mount's name has its path, as any other folder can be renamed.
std::string name_of_folder(const fs::path& folder, bool is_mount, const ImageNames& names) {
  const auto line = line_for(folder, names);
  if (!line) return "";
  if (line->second == ImageMap::kLocal) return "local to " + own_host_name();
  const std::string inside = *path_within(folder, line->first);
  if (inside == ".") return line->second;
  return is_mount ? line->second + "/" + inside : "a folder in " + line->second;
}

// Each mount in a named folder may be other storage, so it carries a name of its own. Another host
// may have named a folder that is above or below ours, so each on the way is read. Those reads come
// after our write: of two such hosts that begin at once, the later writer sees the other. A host
// that mounts only a lower folder sees nothing above it, so the image's own folder needs a file
// too.
Result<> check_folder(const fs::path& folder, const ImageNames& names, const fs::path& root,
                      const MakeCall& make) {
  const std::string named = line_for(folder, names)->first;
  const std::string mount = mount_of(folder, root).folder;
  const auto files = std::make_shared<std::vector<NameFile>>();
  for (fs::path next = folder;; next = next.parent_path()) {
    const bool is_top = next == mount || !next.has_relative_path();
    const bool is_inside = path_within(next, named).has_value();
    const bool is_needed =
        next == folder || (is_inside && (is_top || path_within(next, named) == "."));
    files->push_back({next / kNameFile, name_of_folder(next, is_top, names) + "\n", is_needed});
    if (is_top) break;
  }
  Result<> agreed = make(named, [files] {
    for (NameFile& file : *files) {
      if (file.is_needed) file.write_if_missing();
    }
    for (NameFile& file : *files) file.read_line();
  });
  for (const NameFile& file : *files) agreed = agreed.and_then([&] { return file.check(); });
  return agreed;
}

// All hosts have the same names. If that is only one, and no host has a mount inside it, all take
// one lease for an inode.
bool can_go_by_another_name(const Location& file, const ImageNames& names) {
  const auto own = line_for(file.file, names);
  const auto is_another = [&](const auto& line) {
    return line.second != own->second && line.second != ImageMap::kLocal;
  };
  return own->second != ImageMap::kLocal &&
         (std::ranges::any_of(names, is_another) ||
          path_within(file.mount.folder, own->first).value_or(".") != ".");
}

// Another host may reach the other link through folders that none of ours leads to.
Result<> check_one_link(const fs::path& file, const MakeCall& make) {
  const auto status = std::make_shared<struct stat>();
  const auto look = [status, file] { fstat(open_with_no_links(file, O_PATH).get(), status.get()); };
  return make(file, look).and_then([&] {
    if (status->st_nlink <= 1) return Result<>();
    return Result<>(failure(
        "it has {} hard links on storage that shows no identity, so a host that used another could "
        "write it too. Delete the others, or replace them with copies or symbolic links",
        status->st_nlink));
  });
}

Result<> check_drive(const fs::path& device, const ImageNames& names, const fs::path& root) {
  const Storage named = storage_of_device(device, named_drives(names, root));
  if (!storage_of_device(device).identity.empty() || (named.identity.empty() && !named.local))
    return {};
  return failure(
      "it shows no identity, and a drive has no room to carry what [image_names] calls it, so a "
      "host that called it otherwise could write it too. Attach it as a SCSI or NVMe drive with a "
      "WWID, or put the image in a logical volume on it");
}

Result<> refuse_lone_file() {
  return failure(
      "it shows no identity, and a lone file has no room to carry what [image_names] calls it, so "
      "a host that called it otherwise could write it too. Keep it in a shared folder, and name "
      "that");
}

// Whether the files there go by `names`.
bool goes_by_name(const Location& file, const ImageNames& names, const fs::path& root) {
  const Storage shown = storage_at(file, root, {});
  const auto line = line_for(file.file, names);
  return line && shown.identity.empty() && !(shown.local && line->second == ImageMap::kLocal);
}

// `path` is a line's, or that of a mount or a file under it.
Result<> check_all_at(const std::string& path, const ImageNames& names, const fs::path& root,
                      Uncarried uncarried) {
  const Location found = locate(path, root);
  if (found.kind != Location::Kind::kOther)
    return check_carried_name(found, names, root, uncarried);
  // An empty folder may be waiting for its mount.
  if (!goes_by_name(found, names, root) || entries_of(path).empty()) return {};
  return check_folder(found.file, names, root, call_directly);
}

// The images of the guests that run here are among them.
std::set<std::string> open_files_under(const ImageNames::value_type& line,
                                       const ImageNames& names) {
  std::set<std::string> files;
  for (const fs::path& process : entries_of("/proc")) {
    for (const fs::path& link : entries_of(process / "fd")) {
      std::error_code closed;
      const fs::path file = read_symlink(link, closed);
      if (line_for(file, names) == line && is_regular_file(file, closed)) files.insert(file);
    }
  }
  return files;
}

}  // namespace

Result<> check_carried_name(const Location& image, const ImageNames& names, const fs::path& root,
                            Uncarried uncarried, const MakeCall& make) {
  const bool is_trusted = uncarried == Uncarried::kTrustedInALab;
  if (names.empty()) return {};
  if (image.kind == Location::Kind::kDevice && !is_trusted)
    return check_drive(folder_of_number(image.device.number, root), names, root);
  if (image.kind != Location::Kind::kFile || !goes_by_name(image, names, root)) return {};
  const fs::path file = image.file;
  if (file == image.mount.folder || line_for(file.parent_path(), names) != line_for(file, names))
    return is_trusted ? Result<>() : refuse_lone_file();
  return check_folder(file.parent_path(), names, root, make).and_then([&] {
    return can_go_by_another_name(image, names) ? check_one_link(file, make) : Result<>();
  });
}

// Anybody can leave such a file in /tmp, so only a daemon's own counts.
Result<> check_carries_no_name(const Location& file, pid_t client, bool may_have_links,
                               const MakeCall& make) {
  const auto paths = std::make_shared<std::vector<std::pair<std::string, struct stat>>>();
  for (fs::path folder = file.file; folder != file.mount.folder && folder.has_relative_path();)
    paths->push_back({(folder = folder.parent_path()) / kNameFile, {}});
  const auto own = std::make_shared<struct stat>();
  const auto look = [paths, own, image = file.file, root = fmt::format("/proc/{}/root", client)] {
    fstat(open_within(root, image).get(), own.get());
    for (auto& [path, status] : *paths) fstat(open_within(root, path).get(), &status);
  };
  return make(file.file, look).and_then([&]() -> Result<> {
    for (const auto& [path, status] : *paths) {
      const bool is_a_daemons = status.st_uid == 0 || status.st_uid == geteuid();
      if (!S_ISREG(status.st_mode) || !is_a_daemons) continue;
      return failure(
          "{} shows that another host names that storage, and this host's [image_names] does not, "
          "so it could be writing the image. Name the folder in tenure.toml, or delete that file "
          "if the folder is only a copy",
          in_quotes(path));
    }
    if (may_have_links || own->st_nlink <= 1) return {};
    return failure(
        "it has {} hard links, and another may lie in a folder of [image_names], where another "
        "host "
        "could be writing it. Name it by that link, or replace it with a copy",
        own->st_nlink);
  });
}

Result<> check_carried_names(const ImageNames& names, const ImageNames& checked,
                             const fs::path& root, Uncarried uncarried) {
  for (const auto& line : names) {
    if (line.second == ImageMap::kLocal || std::ranges::count(checked, line) != 0) continue;
    std::vector paths{line.first};
    for (const Mount& mount : all_mounts(root)) {
      if (line_for(mount.folder, names) == line) paths.push_back(mount.folder);
    }
    std::ranges::copy(open_files_under(line, names), std::back_inserter(paths));
    for (const std::string& path : paths) {
      if (const Result<> carried = check_all_at(path, names, root, uncarried); !carried)
        return failure("no guest could start on {}: {}", in_quotes(path), carried.error());
    }
  }
  return {};
}

Result<> note_rule_for_names(const std::string& socket, Uncarried uncarried) {
  if (noted_rule_for_names(socket) == uncarried) return {};
  std::ofstream file(file_of_rule(socket));
  if (file << (uncarried == Uncarried::kRefused ? "refused" : kLab) << std::flush) return {};
  return failure("cannot write {}: {}", file_of_rule(socket), std::strerror(errno));
}

std::optional<Uncarried> noted_rule_for_names(const std::string& socket) {
  const std::string rule = first_line(file_of_rule(socket));
  if (rule.empty()) return std::nullopt;
  return rule == kLab ? Uncarried::kTrustedInALab : Uncarried::kRefused;
}

}  // namespace tenure
