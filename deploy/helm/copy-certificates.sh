# Usage: sh copy-certificates.sh SECRET OWN
# Keeps in OWN those files of SECRET that node $NODE_ID needs. All pods of a StatefulSet mount the
# same Secret, and a mount of a part of it would never see a renewal or a revocation.
set -eu
# The first process of a container ignores a signal for which it has no handler.
trap exit TERM
while true; do
  for file in authority.crt revoked "node-$NODE_ID.crt" "node-$NODE_ID.key"; do
    if [ "$file" = revoked ] && [ ! -e "$1/$file" ]; then
      rm -f "$2/$file"
    else
      install -m 440 "$1/$file" "$2/.new"
      mv -f "$2/.new" "$2/$file"
    fi
  done
  sleep 5
done
