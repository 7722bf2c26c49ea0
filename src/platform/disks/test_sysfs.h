#pragma once

#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <string>

namespace tenure {

// A made-up /sys, laid out as Linux 6.1 lays out multipath devices.
class TestSysfs {
 public:
  explicit TestSysfs(std::filesystem::path root) : root_(std::move(root)) {}

  std::filesystem::path operator/(const std::string& entry) const { return root_ / entry; }

  void put(const std::string& file, const std::string& text) const {
    create_directories((root_ / file).parent_path());
    // As in sysfs, no reader finds half of it.
    std::ofstream(root_ / "new") << text << '\n';
    rename(root_ / "new", root_ / file);
  }
  void link(const std::string& from, const std::string& to) const {
    create_directories((root_ / from).parent_path());
    create_symlink(root_ / to, root_ / from);
  }
  void count_writes(const std::string& path, int writes) const {
    put(path + "/stat",
        fmt::format("      91        0     3368       52 {:8}        0        8", writes));
  }

  // Adds block/NAME under the multipath device block/dm-0.
  void add_scsi_path(const std::string& name) const {
    put("block/" + name + "/device/state", "running");
    put("block/" + name + "/device/ioerr_cnt", "0x0");
    count_writes("block/" + name, 0);
    link("block/dm-0/slaves/" + name, "block/" + name);
  }

  // Adds nvme/nvmeN, and its path to block/nvme0n1.
  void add_nvme_path(int number) const {
    const std::string controller = fmt::format("nvme/nvme{}", number);
    const std::string path = fmt::format("{}/nvme0c{}n1", controller, number);
    put(controller + "/state", "live");
    put(controller + "/cntlid", std::to_string(number + 1));
    count_writes(path, 0);
    link(path + "/device", controller);
    link(fmt::format("subsystem/nvme{}", number), controller);
    if (!exists(root_ / "block/nvme0n1")) link("block/nvme0n1/device", "subsystem");
  }

 private:
  std::filesystem::path root_;
};

}  // namespace tenure
