#!/usr/bin/env bash
# Makes the .deb and unpacks it into a scratch directory. It installs nothing.
# shellcheck source=tests/install/checks.sh
. "$(dirname "$0")/checks.sh"

cpack --config "$build/CPackConfig.cmake" -B made >/dev/null
deb=made/stile_${VERSION}_$(dpkg --print-architecture).deb
dpkg-deb --raw-extract "$deb" root
listing=$(dpkg-deb --contents "$deb")
libdir=usr/${LIBDIR:?}
unit=root/lib/systemd/system/stile-agent.service

for file in usr/bin/stile usr/include/{stile.h,stile/stile.h,stile/stile.hpp} \
  "$libdir"/libstile.so{,."${VERSION%.*}",."$VERSION"} "$libdir/pkgconfig/stile.pc" \
  "$libdir/cmake/stile/stile-config.cmake" usr/share/doc/stile/docs/install.md \
  usr/share/doc/stile/packaging/prometheus/alerts.yml; do
  [[ -e root/$file ]] || fail "there is no /$file"
done
/usr/bin/python3 -B "$source/tests/install/links.py" root/usr/share/doc/stile
diff -r "$source/include" root/usr/include
if grep -v ' root/root ' <<<"$listing"; then fail "root does not own those"; fi
if grep -E '^[-d](....w|.......w)' <<<"$listing"; then fail "others can write to those"; fi
if readelf --dynamic root/usr/bin/stile "root/$libdir/libstile.so" | grep PATH; then
  fail "a search path from the build is left"
fi

# A package manager upgrades only to a higher version, and an operator has nothing else to go by.
releases=$(sed -n 's/^| \([0-9.]*\) | [0-9]* to \([0-9]*\) |.*/\1 \2/p' "$source/docs/install.md")
wire=$(sed -n 's/.* highest = \([0-9]*\);/\1/p' "$source/src/lanes/handshake.hpp")
has "^$VERSION $wire$" "$(tail -n 1 <<<"$releases")"
while read -r earlier _; do
  dpkg --compare-versions "$earlier" lt "$(dpkg-deb --field "$deb" Version)" ||
    fail "it would not replace the release $earlier"
done < <(head -n -1 <<<"$releases")

depends=$(dpkg-deb --field "$deb" Depends)
for package in 'libc6 \(>=' 'libstdc\+\+6 \(>=' libsodium libexpected-dev adduser; do
  has "(^|, )$package" "$depends"
done
has "^libstile ${VERSION%.*} stile" "$(<root/DEBIAN/shlibs)"
[[ -x root/DEBIAN/postinst && -x root/DEBIAN/prerm && -x root/DEBIAN/postrm ]] ||
  fail "a script cannot be run"

# dpkg leaves alone a file that the package does not have. So only the scripts can touch agent.toml.
if grep ' \./etc/' <<<"$listing"; then fail "an upgrade could replace those"; fi
mkdir stubs
for tool in adduser py3compile systemctl; do ln -s /bin/true "stubs/$tool"; done
script() { DPKG_ROOT=$PWD/root PATH=$PWD/stubs:$PATH "root/DEBIAN/$1" "${@:2}"; }
mkdir -p root/etc/stile
echo '# as it was' >root/etc/stile/agent.toml
script postrm upgrade "$VERSION"
script postinst configure 0.1.0
script postrm remove
script postinst configure ''
has '^# as it was$' "$(<root/etc/stile/agent.toml)"
script postrm purge
script postinst configure ''
cmp root/usr/share/stile/agent.toml root/etc/stile/agent.toml

if built libstile-fi.so; then
  [[ -f root/$libdir/libfabric/libstile-fi.so ]] || fail "there is no provider for libfabric"
fi
if built python/stile; then
  has "^$scratch/root/" "$(PYTHONPATH=$scratch/root/usr/lib/python3/dist-packages \
    /usr/bin/python3 -B -c 'import stile, stile.mooncake; stile.Node().close(); print(stile.__file__)')"
fi

# It only warns of a setting that it does not know, so any word from it is a failure.
sed "s|^ExecStart=|&$scratch/root|" "$unit" >stile-agent.service
complaints=$(systemd-analyze verify ./stile-agent.service 2>&1) || fail "$complaints"
if grep stile <<<"$complaints"; then fail "systemd does not like the unit"; fi
# By default systemd gives up for good after five starts, which is five seconds without etcd.
has '^StartLimitIntervalSec=0$' "$(sed -n '/^\[Unit\]/,/^\[Service\]/p' "$unit")"

# In a directory that is open to all, another user could take a name first.
has '^RuntimeDirectory=stile$' "$(<"$unit")"
if grep '= "/' root/etc/stile/agent.toml | grep -v '= "/run/stile/'; then
  fail "the agent has a file outside its own directory"
fi

# The unit's own command line and the sample configuration, moved to free ports and to here.
sed -i -e 's/:7000"/:0"/' -e "s|\"/run/stile/|\"$scratch/|" root/etc/stile/agent.toml
read -ra command < <(sed -n '/^ExecStart=/{s/^[^=]*=/ /; s| /| root/|gp}' "$unit")
has cluster.key "$(timeout 60 "${command[@]}" 2>&1)"
root/usr/bin/stile keygen root/etc/stile/cluster.key
coproc agent { exec timeout 60 "${command[@]}"; }
agent_pid=$!
read -r address <&"${agent[0]}"
status=$(root/usr/bin/stile status --json --control-socket control)
kill "$agent_pid"
wait "$agent_pid"
has '^address=127.0.0.1:.*,\+127.0.0.4:' "$address"
[[ $status == *"${address#address=}"* ]] || fail "the control socket is not this agent's"
