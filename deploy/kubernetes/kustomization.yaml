# create.yaml is left out on purpose: it must run only once in the life of a cluster.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [bank.yaml, workers.yaml, monitor.yaml]
