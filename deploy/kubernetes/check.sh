#!/usr/bin/env bash
# Has a real API server check the manifests strictly, and against the "restricted" standard for pods.
#
# It needs etcd, kube-apiserver, kubectl and openssl. The server is its own, on loopback, and has no nodes, so no pod runs.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd) scratch=$(mktemp -d) host=127.$((RANDOM % 250 + 1)).$((RANDOM % 250)).3
trap 'kill -KILL $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$scratch"' EXIT
cd "$scratch"

token=$(openssl rand -hex 16)
echo "$token,check,check,system:masters" >tokens
openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=check -addext "subjectAltName=IP:$host" -keyout key -out certificate 2>/dev/null
etcd --listen-client-urls "http://$host:2379" --advertise-client-urls "http://$host:2379" --listen-peer-urls "http://$host:2380" 2>log &
kube-apiserver --etcd-servers "http://$host:2379" --bind-address "$host" --advertise-address "$host" --endpoint-reconciler-type none \
    --tls-cert-file certificate --tls-private-key-file key --token-auth-file tokens --service-cluster-ip-range 10.0.0.0/24 \
    --service-account-issuer check --service-account-key-file key --service-account-signing-key-file key 2>>log &

export NO_PROXY=$host
touch config
ask() { kubectl --kubeconfig config --cache-dir cache --server "https://$host:6443" --certificate-authority certificate --token "$token" "$@"; }
until ask get --raw /readyz &>/dev/null; do
    ((SECONDS < 120)) || { tail log && exit 1; }
    sleep 1
done
ask create namespace allback
ask label namespace allback pod-security.kubernetes.io/warn=restricted
for manifests in "--filename=$here/create.yaml" "--kustomize=$here"; do
    ask apply --namespace allback --validate=strict --warnings-as-errors "$manifests"
done
