# What `cmake --install` installs. Each component is the Debian package of the same name.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)
find_package(Python3 REQUIRED)

# Builds all that is installed, and no tests or benchmarks.
add_custom_target(product)

# install_programs(COMPONENT TARGET... [SETTINGS FILE]) also installs their man pages.
function(install_programs component)
  cmake_parse_arguments(arg "" "SETTINGS" "" ${ARGN})
  set(programs ${arg_UNPARSED_ARGUMENTS})
  list(TRANSFORM programs REPLACE ".+" "$<TARGET_FILE:\\0>" OUTPUT_VARIABLE files)
  set(script ${PROJECT_SOURCE_DIR}/packaging/man_pages.py)
  set(pages ${PROJECT_BINARY_DIR}/man/${component})
  add_custom_command(OUTPUT ${pages}.stamp
    COMMAND Python3::Interpreter ${script} ${pages} ${PROJECT_VERSION} ${files} ${arg_SETTINGS}
    COMMAND ${CMAKE_COMMAND} -E touch ${pages}.stamp
    DEPENDS ${script} ${programs} ${arg_SETTINGS}
    VERBATIM)
  if(NOT TENURE_SANITIZE)
    set(by_default ALL)
  endif()
  add_custom_target(${component}-pages ${by_default} DEPENDS ${pages}.stamp)
  add_dependencies(product ${component}-pages)

  install(TARGETS ${programs} COMPONENT ${component})
  install(DIRECTORY ${pages}/ TYPE MAN COMPONENT ${component})
  foreach(program IN LISTS programs)
    install(FILES packaging/completion.bash RENAME ${program} COMPONENT ${component}
      DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
  endforeach()
endfunction()

# Such a file names its program by the prefix, which is known only while installing.
function(install_template source destination)
  string(CONFIGURE [[
    cmake_path(ABSOLUTE_PATH CMAKE_INSTALL_PREFIX NORMALIZE OUTPUT_VARIABLE prefix)
    cmake_path(APPEND prefix "@CMAKE_INSTALL_BINDIR@" OUTPUT_VARIABLE bindir)
    configure_file("@PROJECT_SOURCE_DIR@/packaging/@source@.in" "$ENV{DESTDIR}${prefix}/@destination@"
      NO_SOURCE_PERMISSIONS @ONLY)
    list(APPEND CMAKE_INSTALL_MANIFEST_FILES "${prefix}/@destination@")
  ]] code @ONLY)
  install(CODE "${code}")
endfunction()

function(install_unit name)
  install_template(systemd/${name} lib/systemd/system/${name})
endfunction()

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME tenure)
install_programs(tenure tenure tenured tenure-ha tenure-protect tenure-watchdog
  SETTINGS ${PROJECT_SOURCE_DIR}/packaging/tenure.toml)
install_unit(tenured.service)
install_unit(tenure-watchdog.service)
install_unit(tenure-ha.service)
install_unit(tenure-metrics.service)
install_unit(tenure-serve.service)
install_unit(tenure-mounts.service)
install_unit(tenure-node.service)
install_template(udev/94-tenure.rules lib/udev/rules.d/94-tenure.rules)
install(PROGRAMS packaging/systemd/feeder-is-armed packaging/systemd/revive-daemon
  packaging/systemd/stop-daemon
  DESTINATION lib/tenure)
install(FILES packaging/systemd/system.conf RENAME tenure.conf DESTINATION lib/systemd/system.conf.d)
install(FILES packaging/systemd/sleep.conf RENAME tenure.conf DESTINATION lib/systemd/sleep.conf.d)
install(FILES packaging/systemd/sysusers.conf RENAME tenure.conf DESTINATION lib/sysusers.d)
install(FILES packaging/watchdog/modprobe.conf RENAME tenure.conf DESTINATION lib/modprobe.d)
install(FILES packaging/nfs.conf RENAME 10-tenure-nfs.conf DESTINATION lib/modprobe.d)
install(PROGRAMS packaging/watchdog/reload-watchdog-drivers DESTINATION lib/tenure)
# Not into /etc, where it would replace the operator's.
install(FILES packaging/tenure.toml DESTINATION ${CMAKE_INSTALL_DATADIR}/tenure)
install(FILES README.md ARCHITECTURE.md TYPE DOC)
install(DIRECTORY docs TYPE DOC)
install(FILES packaging/prometheus/alerts.yml packaging/grafana/dashboard.json
  DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME tenure-pacemaker)
install(PROGRAMS agents/fence_tenure TYPE SBIN)
install(FILES agents/fence_tenure.8 DESTINATION ${CMAKE_INSTALL_MANDIR}/man8)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME tenure-kubernetes)
install(PROGRAMS agents/tenure-kubernetes TYPE BIN)
install(FILES agents/tenure-kubernetes.8 DESTINATION ${CMAKE_INSTALL_MANDIR}/man8)
install(DIRECTORY agents/kubernetes/
  DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/tenure-kubernetes/examples)
install_unit(tenure-kubernetes-admit.service)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME libtenure-dev)
install(TARGETS libtenure_shared LIBRARY COMPONENT libtenure1 NAMELINK_COMPONENT libtenure-dev)
# Under its own name, the linker would take the C interface's libtenure.so for it.
install(FILES $<TARGET_FILE:libtenure> RENAME libtenure++.a TYPE LIB)
add_dependencies(product libtenure libtenure_shared)
install(DIRECTORY include/tenure TYPE INCLUDE)
install(DIRECTORY examples DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/libtenure-dev
  USE_SOURCE_PERMISSIONS PATTERN __pycache__ EXCLUDE)

set(generated ${PROJECT_BINARY_DIR}/packaging)
cmake_path(RELATIVE_PATH CMAKE_INSTALL_PREFIX BASE_DIRECTORY ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig
  OUTPUT_VARIABLE pkgconfig_to_prefix)
foreach(file tenure.pc tenure++.pc)
  configure_file(packaging/${file}.in ${generated}/${file} @ONLY)
  install(FILES ${generated}/${file} DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
endforeach()
configure_package_config_file(packaging/TenureConfig.cmake.in ${generated}/TenureConfig.cmake
  INSTALL_DESTINATION ${CMAKE_INSTALL_LIBDIR}/cmake/Tenure
  PATH_VARS CMAKE_INSTALL_INCLUDEDIR CMAKE_INSTALL_LIBDIR)
write_basic_package_version_file(${generated}/TenureConfigVersion.cmake
  COMPATIBILITY SameMajorVersion)
install(FILES ${generated}/TenureConfig.cmake ${generated}/TenureConfigVersion.cmake
  DESTINATION ${CMAKE_INSTALL_LIBDIR}/cmake/Tenure)

# It would take the place of sanlock's own library, so only `--component tenure-libvirt` installs it.
install(TARGETS sanlock_client LIBRARY COMPONENT tenure-libvirt NAMELINK_SKIP EXCLUDE_FROM_ALL)
install(TARGETS tenure-libvirt-guard tenure-libvirt-hook tenure-libvirt-preload
  DESTINATION ${CMAKE_INSTALL_LIBEXECDIR}/tenure COMPONENT tenure-libvirt EXCLUDE_FROM_ALL)
install(DIRECTORY src/libvirt/qualify DESTINATION ${CMAKE_INSTALL_LIBEXECDIR}/tenure
  USE_SOURCE_PERMISSIONS COMPONENT tenure-libvirt EXCLUDE_FROM_ALL PATTERN __pycache__ EXCLUDE)
string(CONFIGURE [[
  cmake_path(ABSOLUTE_PATH CMAKE_INSTALL_PREFIX NORMALIZE OUTPUT_VARIABLE prefix)
  cmake_path(APPEND prefix "@CMAKE_INSTALL_LIBEXECDIR@" OUTPUT_VARIABLE libexecdir)
  cmake_path(APPEND prefix "@CMAKE_INSTALL_BINDIR@" OUTPUT_VARIABLE bindir)
  set(qualify "${prefix}/lib/systemd/system/tenure-qualify.service")
  configure_file("@PROJECT_SOURCE_DIR@/packaging/systemd/tenure-qualify.service.in"
    "$ENV{DESTDIR}${qualify}" NO_SOURCE_PERMISSIONS @ONLY)
  list(APPEND CMAKE_INSTALL_MANIFEST_FILES "${qualify}")
  foreach(unit libvirtd virtqemud virtstoraged)
    set(drop_in "${prefix}/lib/systemd/system/${unit}.service.d/tenure.conf")
    configure_file("@PROJECT_SOURCE_DIR@/packaging/systemd/libvirt.conf.in" "$ENV{DESTDIR}${drop_in}"
      NO_SOURCE_PERMISSIONS @ONLY)
    list(APPEND CMAKE_INSTALL_MANIFEST_FILES "${drop_in}")
  endforeach()
]] code @ONLY)
install(CODE "${code}" COMPONENT tenure-libvirt EXCLUDE_FROM_ALL)
install(TARGETS tenure-lvm-sweep DESTINATION lib/tenure COMPONENT tenure-libvirt EXCLUDE_FROM_ALL)
foreach(unit lvmlockd lvmlocks)
  install(FILES packaging/systemd/${unit}.conf RENAME tenure.conf
    DESTINATION lib/systemd/system/${unit}.service.d COMPONENT tenure-libvirt EXCLUDE_FROM_ALL)
endforeach()
add_dependencies(product sanlock_client tenure-libvirt-hook tenure-libvirt-preload tenure-lvm-sweep)

install_programs(tenure-lab tenure-disk tenure-lab tenure-lab-client tenure-sim)
install(TARGETS tenure-lab-clock DESTINATION lib/tenure COMPONENT tenure-lab)
